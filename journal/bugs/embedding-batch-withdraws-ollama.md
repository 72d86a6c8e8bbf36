# One embeddings batch withdrew a healthy Ollama

- **Found by** an independent tester (a model) of model servers.
- **Symptom.** 6 of 11 in-floor requests got `capacity_shortfall`.
- **Cause.** Ollama shows no progress during a batch, and the timeouts allowed for one input.
- **Fix.** [Parts](embedding-batch-takes-every-slot.md), each of which counts as progress. Now 11 of 11 are served.
- **Test.** `TestCancelledBatchKeepsItsSlotsAndStopsAfterOnePart`.
- **Cost.** That of the parts.
