# With --embeddings, llama.cpp gets no long best-effort chats (open)

- **Found by** an independent reviewer (a model) of the fixes for model servers.
- **Symptom.** An idle server with `--embeddings --pooling last` got none of 10 best-effort chats of 600 words.
- **Cause.** A worker declares one time for uncancellable prompts, and the guard applies that of embeddings to chats too.
- **Open.** No fix was built. It needs a time for each endpoint in the registration. Without the measurement, long inputs make a contract late (`long-embedding-input-delays-contract.md`), which is worse.
- **Test.** Expected to fail: `TestEmbeddingTimeDoesNotLimitCancellableChats`.
