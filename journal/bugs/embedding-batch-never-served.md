# An embeddings batch never ran on an idle worker

- **Found by:** an independent tester (a model) of clients and connectors, in an unreleased fix.
- **Symptom:** 9 of 10 in-floor batches timed out on an idle Ollama worker, and every best-effort batch got 429.
- **Cause:** The first fix of `embedding-batch-takes-every-slot.md` counted each input as a slot. A batch then needed a whole worker, and the reserve left none.
- **Fix:** A batch takes one slot again. Now 0 of 10 fail.
- **Cost:** See that file.
- **Test:** `TestSequencesAreCountedUpToTheLimit`. `TestLlamaServerGivesTheSameEmbeddingsInParts` now compares each row with the server's answer for that input alone:
  on the test model, llama.cpp's own rows for a batch differ from those by up to 0.24, and the worker's by 0.
