# An embedding adapter was always `model_not_found`

- **Found by** an independent tester (a model), from SGLang's source.
- **Symptom.** Each request ran, and then got 404.
- **Cause.** The worker required that the response names the adapter. SGLang's embeddings name the base model, as vLLM's did.
- **Fix.** For embeddings on those two, the probe that shows that the server refuses an absent adapter suffices.
- **Test.** `TestEmbeddingOfAnAdapterMayNameTheBaseModel`, on a mock.
- **Cost.** None.
