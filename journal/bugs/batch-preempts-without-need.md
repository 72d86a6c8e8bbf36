# A small conforming batch preempted for a width that it did not need

- **Found by** an independent tester (a model) of [the claims of batches](flood-narrows-conforming-batch.md). It was their regression.
- **Symptom.** 20 batches that each needed 0.7 of their 4 s in one slot preempted 62 best-effort batches, and 21 completed.
- **Cause.** A batch preempted for its whole claim.
- **Fix.** It still claims the slots that become free, but preempts only for the width that ends it in half of its remaining time. The time of an input comes from its own parts, by their bytes, and at first from a probe, so no other tenant trains it.
  It preempts no stream of its own tenant. Now 2 are preempted, and 63 complete.
- **A trap.** The required width grows while preempted jobs stop, so a batch that waited for it would preempt again and again. It preempts for the width of one cancel delay later, and runs narrow parts meanwhile if those are shorter than the delay.
- **Cost.** A batch under a flood ends later than it could, within its deadline. If its later inputs take over twice as long for each byte, it widens late.
- **Tests.** `TestConformingBatchThatOneSlotServesInTimePreemptsNothing`, `TestConformingBatchPreemptsOnlyForTheWidthThatItsDeadlineRequires`, `TestConformingBatchPreemptsOnceAndContinuesDuringASlowCancellation`, `TestConformingBatchPreemptsNoStreamOfItsOwnTenant`.
