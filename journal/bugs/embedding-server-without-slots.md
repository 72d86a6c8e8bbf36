# An embedding model on llama.cpp was not recognized without /slots

- **Found by** an independent tester (a model) of clients and model servers.
- **Symptom.** With `--no-slots` or in router mode, one best-effort batch of 2,048 inputs made 30 of 30 conforming requests late.
- **Cause.** The worker recognized the server by `timings`, which embeddings lack, or by `/slots`. So it sent the batch whole.
- **Fix.** It also asks `/props?model=`. No request is late in either mode.
- **Test.** `TestEmbeddingModelOfLlamaCppIsRecognizedWithoutSlots`.
- **Cost.** One more request as a worker starts.
