# A generation that Ollama aborted was billed

- **Found by** an independent tester (a model) of model servers.
- **Symptom.** A unary 200 with `finish_reason: null` completed its ticket.
- **Cause.** Only the reasons `abort` and `error` counted as failures.
- **Fix.** Every choice of a response or stream needs a finish reason.
- **Test.** `TestGenerationWithoutAFinishReasonIsNotBilled`.
- **Cost.** A server that never sends one cannot be used.
