# A unary generation that Ollama aborted after a tool call was billed

- **Found by** an independent tester (a model) of clients and connectors.
- **Symptom.** The tenant got 200 with only the first of two calls, and a bill. The same request as a stream failed unbilled.
- **Cause.** The worker detected an abort by a missing `finish_reason`, and Ollama sets one in every unary response with a call.
- **Fix.** A response with Ollama's `system_fingerprint`, a call and no token counts is a `worker_error`.
- **Test.** `TestOllamaAbortAfterAToolCallIsNotBilled`.
- **Cost.** None.
