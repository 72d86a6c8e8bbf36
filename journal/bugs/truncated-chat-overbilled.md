# A stopped Ollama stream was billed 2,048 prompt tokens for 53

- **Found by** an independent tester (a model) of model servers.
- **Symptom.** It took a chat with an earlier message longer than the context.
- **Cause.** The estimate assumed that Ollama keeps half of its context, but it drops whole messages.
- **Fix.** On Ollama only the last message counts. On every server, the estimate omits what a template may drop, and fields of other endpoints.
- **Test.** `TestPromptEstimateOmitsWhatTheServerMayNotRead`.
- **Cost.** Estimates are lower: a stopped chat of 202 prompt tokens is billed 2, and was billed 23.
