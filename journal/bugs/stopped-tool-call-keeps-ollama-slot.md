# A stopped stream with tools kept its Ollama slot

- **Found by** an independent tester (a model) of clients and connectors.
- **Symptom.** After six best-effort streams were stopped within 0.1 s, 30 of 30 conforming requests failed.
- **Cause.** After the worker's empty line, Ollama notices a close only by a failed write, and it writes nothing during a tool call.
- **Fix.** The worker waits for the next content, and then closes with the line, or for 250 ms of silence, and closes without it. Now 0 of 30 fail. From reading, a tool call that starts right after that content can still run to its end.
- **Test.** `TestEarlyCancelStopsOllamasBufferedToolCall`.
- **Cost.** Such a stream takes up to 250 ms longer to stop.
