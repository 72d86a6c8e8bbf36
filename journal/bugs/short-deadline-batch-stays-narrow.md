# With a deadline under four cancel delays, a conforming batch stayed narrow

- **Found by** an independent tester (a model) of [the claims of batches](flood-narrows-conforming-batch.md).
- **Symptom.** With the default cancel delay of 1 s and a deadline of 1 s, a batch of 0.44 s took up to 3 s beside best-effort batches, and 3 of 4 were late. With 300 ms, all 4 were.
- **Cause.** The leader allows no preemption with such a delay, although a batch with short parts [stops after its part](batch-waits-two-cancel-delays.md).
- **Fix.** The executor tells the core when a job would stop that early. A conforming batch without `Preempt` preempts the best-effort jobs that stop within a quarter of its deadline, for the width that it requires. The batches take 0.47 and 0.18 s, and none is late.
  The leader is unchanged: it cannot know the parts, so it still keeps the reserve.
- **Cost,** in one run each. Each such batch preempted 9 best-effort ones. 64 of those completed instead of 104, and 8 instead of 26 with a batch every 2 s.
- **Test.** `TestConformingBatchWithoutPreemptionPreemptsOnlyJobsThatStopInTime`, `TestFirstPartOfABestEffortBatchIsShortAndPreemptible`.
