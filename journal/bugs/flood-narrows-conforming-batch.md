# A flood narrowed a conforming embeddings batch to one input at a time

- **Found by** the review of the release (a model). It was a regression of [the fix of P3](batch-exceeds-the-slots.md).
- **Symptom.** A conforming batch of five inputs was one part on an idle worker, and five parts beside best-effort jobs.
- **Cause.** A part was widened only with idle slots, and a flood leaves none.
- **Fix.** Until its deadline, a conforming batch claims the width that it would have without best-effort jobs (`worker/core/extraslots.go`). None of those starts in a claimed slot.
  After half of its `PreemptAfter` it preempts them for the rest, and waits for their slots. Assured jobs take a claimed slot between two parts, and several batches get equal shares.
- **Cost.** While such a batch runs, best-effort jobs keep a quarter of the worker's slots. A batch that lasts for a sixth of its deadline preempts those that have not ended: 5 of 8 in the test of the backend.
  Pausing best-effort batches between their parts would lose no work, and was not built.
- **Later.** It now preempts [only for the width that its deadline requires](batch-preempts-without-need.md).
- **Tests.** `TestBestEffortJobsAddNoPartsToAConformingBatch`, `TestConformingBatchTakesFreedSlotsAndThenPreempts`, `TestConformingBatchesShareTheExtraSlots`.
