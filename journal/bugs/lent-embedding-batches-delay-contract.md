# Lent embedding batches made a contract late (lending to small ones is open)

- **Found by** an independent reviewer (a model) of the fixes for model servers.
- **Symptom.** Four best-effort batches of 1,000 one-word inputs held all slots for 3 to 6 s, and 8 to 21 of 60 conforming requests were late.
- **Cause.** The guard predicted a batch from the sum of its tokens, but the worker sends one request for each input.
- **Fix.** The gateway marks a request with several inputs, and such a request is never short, as before embeddings could be. A prediction for each input was not built: the cost model does not learn from input counts.
- **Test.** `TestOnlySeveralEmbeddingInputsAreABatch`, `TestEmbeddingBatchIsNotShortByItsTokenSum`. Expected to fail: `TestSmallEmbeddingBatchMayBorrowTheReserve`.
- **Cost.** **Open:** even a small batch cannot borrow the reserve. An attempt in node protocol 6 has one more flag, which the log does not keep.
