# A prompt above the context with `n: 2` aborted llama.cpp

- **Found by** an independent tester (a model) of clients and connectors.
- **Symptom.** After 1 to 8 such best-effort requests the server exited with SIGABRT, and in-floor requests got 502.
- **Cause.** A defect of the server, which refuses the prompt after it has given slots to the other choices. The worker forwarded the request.
- **Fix.** With `n` above 1, the worker has the server tokenize each prompt, and answers with the server's own 400 if one does not fit a slot.
- **Test.** `TestLlamaServerGetsNoPromptAboveItsContextWithSeveralChoices`.
- **Cost.** Such a request first makes one or two local calls, and one more for each long prompt.
- **Open.** `/tokenize` counts no tokens of images or audio, so a prompt that exceeds the context only with those is still forwarded.
