# A conforming batch waited two cancel delays (partly open)

- **Found by** an independent tester (a model) of [the claims of batches](flood-narrows-conforming-batch.md).
- **Symptom.** Beside best-effort batches, one that needed 2.2 of its 4 s took 10 to 20 s.
- **Cause.** An embeddings server's cancel delay is 1 s by default. The batch waited that long for its own slot, and again for the others, although the preempted parts would have ended in 40 ms. At its deadline it lost its claim.
- **Fix.** A cancelled embeddings request whose part should end within a quarter of the delay stays open for that long, and the response frees its slots. The batch now takes 2.9 s.
  With such a batch every 3 s, another contract and a server that ignores a close, 1 of 36 was late in four runs, at 4.01 s, which was not traced. Before, 8 of 9 were, in one run.
- **Cost.** A part that is slower than predicted keeps its slots for up to 1.25 cancel delays.
- **Open.** Generations and long parts must be closed, so a batch beside those still waits twice. Preempting for all slots at once needs the batch's inputs before it starts.
  Pausing best-effort batches would lose no work, but a worker would have more open executions than slots.
- **Tests.** `TestCancelledEmbeddingsFreeTheirSlotsAtTheEndOfAShortPart`, `TestCancelledPartThatDoesNotEndIsClosed`. Expected to fail: `TestConformingBatchGetsItsWidthWithinAThirdOfItsDeadline`.
