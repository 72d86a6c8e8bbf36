# Wide requests took the slots of other contracts, or waited beside idle ones

Both are regressions of the second fix in [conforming-requests-preempted.md](conforming-requests-preempted.md). A request is wide if it needs more slots than its contract's concurrency.

- **Found by:** an independent tester (a model) of the scheduler, on real clusters of 64 slots.
- **Symptoms and causes:**
  1. Eight small contracts on four shards each sent one request with `n=8`, and 47% of another contract's requests were late. Each shard protected wide requests in the whole model's burst slots.
  2. A conforming stream with `n=6` waited 3 s beside idle slots. A wide request that was expected to be long waited for burst slots, which other contracts held.
- **Fixes:**
  1. A shard grants only its part of those slots.
  2. The wait is removed: a wide request that gets no burst slots runs as `borrowed`, as in 0.4.0.
- **Result,** one run each of the tester's scripts: 0 of 800 requests late, and all five streams on time.
- **Cost:** more wide requests run as `borrowed`, and so can be preempted. A shard's part follows its contracts' reserves, so a shard with only small contracts protects few or none.
  In the first script, all eight ran as `borrowed` and four were preempted, as with `cb51ec5f`. The README's known issue on preemption says so.
- **Tests:** `TestWideJobsOfAllShardsFitTheBurstSlots` and `TestWideJobBorrowsWhileTheBurstSlotsAreTaken`.
