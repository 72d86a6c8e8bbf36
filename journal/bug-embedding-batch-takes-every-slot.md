# One embeddings batch took every slot of llama.cpp

- **Found by** an independent tester (a model) of model servers.
- **Symptom.** Beside 2,048 best-effort inputs, 40 of 40 assured requests were late.
- **Cause.** The batch counted as one slot, which was freed on preemption while the server went on.
- **Fix.** Each input is a sequence. The worker sends parts of one input for each slot, and keeps the slots until a part ends. Now 0 of 40 are late.
- **Test.** `TestEachInputIsASequenceUpToTheLimit`, `TestCancelledBatchKeepsItsSlotsAndStopsAfterOnePart`.
- **Cost.** A batch needs more slots, so it is refused or preempted more often, and takes more round trips.
