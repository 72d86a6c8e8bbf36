# An embeddings response without an embedding was billed

- **Found by** an independent reviewer (a model) of the fixes for model servers.
- **Symptom.** A mock's `{}` or `{"data":[]}` was billed 500 tokens.
- **Cause.** The check for an empty response exempted embeddings.
- **Fix.** A response whose first row of `data` is absent, or has no `embedding`, is an unbilled `worker_error`. A second reviewer found the latter case.
- **Test.** `TestResponseWithoutAnEmbeddingIsNotBilled`.
- **Cost.** One more scan of the first row.
