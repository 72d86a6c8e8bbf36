# A new leader lends no slots to embeddings (open)

- **Found by** an independent reviewer (a model) of the fixes for model servers.
- **Symptom.** With an idle contract, 60 of 60 best-effort embeddings were refused. After 20 assured requests, none was.
- **Cause.** A request is short only once the leader has seen 16 completions, and refused requests give none.
- **Open.** No fix was built. Lending the reserve of a worker that cannot cancel without an estimate could make a contract late.
- **Test.** Expected to fail: `TestNewLeaderLendsTheReserveToAnEmbedding`.
