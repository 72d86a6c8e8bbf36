# A content part's `uuid` selected another tenant's media

- **Found by** an independent tester (a model) of clients and connectors.
- **Symptom.** On a mock of vLLM, the second of two tenants with one `uuid` got an answer about the first one's image. Real vLLM was not run.
- **Cause.** vLLM uses that value as the whole key of its media caches, and the worker filtered only top-level fields.
- **Fix.** The worker sets it to null, which vLLM's source treats as absent, so the server hashes the media. A salt for each tenant would not be enough: by vLLM's bug reports, one value for two media of different sizes crashes the engine.
- **Test.** `TestMediaUUIDIsNotForwarded`.
- **Cost.** A request can no longer name cached media without including it.
