# llama.cpp behind a proxy that removes `timings` lent no long stream

- **Symptom.** With `--embeddings`, a long best-effort chat stream got 429, although the server can cancel it.
- **Cause.** Only `timings` identified llama.cpp for generations. The worker declared the time of an embedding's input, but not that it cancels streams, so the leader limited every prompt.
- **Fix.** `/props` or `/slots` identifies it too, so its unary requests are also known to ignore a close.
- **Test.** `TestEmbeddingTimeDoesNotLimitCancellableChats`. It expected no prompt time at all, which would have left embeddings and unary prompts unlimited; it now expects the times with which the leader exempts streams.
