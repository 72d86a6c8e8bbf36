# An idle embedding worker refused every best-effort request

- **Found by** an independent tester (a model) of clients and model servers.
- **Symptom.** With floors at 25% of capacity, 30 of 30 requests of 9 ms got 429.
- **Cause.** The reserve is lent only to short requests, and only one with `max_tokens` could be short.
- **Fix.** The guard estimates a best-effort embedding from its input. All 30 are served. As for any request, a leader needs 16 completions before it has an estimate.
- **Test.** `TestBestEffortEmbeddingIsShortByItsInput`.
- **Cost.** A conforming request can wait for a short embedding.
- **Open** for batches (`lent-embedding-batches-delay-contract.md`) and on a new leader (`new-leader-refuses-embeddings.md`).
