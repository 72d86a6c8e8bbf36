# A request of several sequences got one slot if no worker was live

- **Found by:** the simulation, in seed 205, once another change had shifted its timing. It was not shown on processes.
- **Symptom:** A new leader restated the assignment of a request of 2 sequences with a limit of 1 slot. The simulated worker ran both, and so 5 sequences in 4 slots.
  By its code, a real worker runs them one after another, and refuses `best_of` and beam search.
- **Cause:** A job's slots were limited to those of the pool's largest live worker when it was restored or queued, and to 1 without any.
- **Fix:** A restored job is estimated for its own worker. A queued assured job is estimated again once the pool has a worker.
- **Cost:** None measured.
- **Test:** `TestJobThatIsEstimatedWithoutALiveWorkerGetsASlotForEachSequence`.
