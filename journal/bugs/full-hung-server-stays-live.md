# A full, hung server stayed live (partly open)

- **Found by** a model's review of the journal and the docs.
- **Symptom.** With every slot taken by a unary request without a token limit, a hang lasted until `request_timeout`.
- **Cause.** No slot was free for a probe, and the server had no counters.
- **Fix.** A silent Ollama's health check now waits for its runner process. **Open** on other servers without counters: a probe would wait behind healthy long requests too, so any tenant could withdraw the worker.
- **Test.** `TestHungRunnerOfAFullOllamaIsFound`. Expected to fail: `TestHangOfAFullServerWithoutCountersIsFound`.
- **Cost.** One empty embeddings request for each health check during a silence.
