# In-floor requests of several sequences starved beside best-effort load

- **Found by:** an independent tester (a model) of the scheduler's fixes.
- **Symptom:** On 4 workers of 16 slots that cannot cancel, beside continuous best-effort requests of 1.1 s, conforming requests with `n=8` timed out after 10 s: 16 to 20 of 30 with that load
  on another shard, and 10 of 10 with it on the same shard. Version 0.3.0 completed them all, although late.
- **Cause:** The request was wider than every worker's reserve, and each slot was lent again as it became free. On the same shard, no worker ever became eligible. With another shard, the fix of
  `rejected-sequences-delay-other-contracts.md` took the job out of the worker's queue, which had kept the free slots for it.
- **Fix:** While such a job is queued, its leader lowers the pin limit of best-effort jobs on every worker, and then keeps the room on the chosen worker for 5 s. A worker that rejects such a job
  does the same for the jobs of all shards, and every second retry in backoff returns to the first such worker. Only best-effort jobs that would pin a slot are held back, so other contracts do not wait.
  Now all requests complete, only the first is late (0.4 to 0.8 s), and none of another contract's 600 is late. No format or message changed.
- **Cost:** Fewer slots are lent while such requests keep coming, and for 5 s more. With another shard's load, up to every worker that rejected one keeps the room.
  In a simulation with `n=10`, the useful slots of 4 workers fell from 80% to 74% on the same shard, and from 77% to 59% on another; those of 32 workers from 94% to 90%.
- **The first such request** still waited for lent requests to end. With one shard, one worker now keeps room for a contract's share and `burst`, up to a quarter of the model's slots, and `status` counts that room.
  It costs up to one worker's slots for long best-effort requests, even if no such request comes: in the simulation, useful slots fell from 74% to 62% on 4 workers, and from 91% to 89% on 16.
- **A request that had become `borrowed`** needed its own shard's lendable slots on one worker. It may now use other shards' lendable slots, and the worker stops lending them until it starts, for at most 5 s after its last attempt.
  With two shards and 2 to 16 workers, 0 of 1,036 timed out, against 21. A first version let a contract that always exceeds its share cut best-effort work from 27 slots to 0, so this applies only while the contract holds less than its share.
  Beside such a contract, best-effort work now falls by up to 11%.
- **Still open:** With several shards, with several such requests at once, or above a quarter of the model's slots, a request waits for lent ones to end, and times out if they outlast `queue_timeout`.
  Keeping a whole worker there too was tried: useful slots fell from 55% to 46% with two shards, which fails `TestWideJobsCompleteBesideContinuousBestEffortLoad`, and from 55% to 37% on 2 workers.
- **Test:** `TestWideJobsCompleteBesideContinuousBestEffortLoad`, `TestWideJobPastItsDeadlineGetsLendableSlots`, `TestFirstWideJobIsOnTimeBesideBestEffortLoad`, `TestLendingCountsTheSlotsReservedForAWideJob`,
  `TestWideJobBeyondItsShareCompletesBesideAnotherShardsLoad`, `TestBorrowedJobOverItsPinLimitReservesItsSlotsUntilItStarts`; expected to fail: `TestFirstWideJobIsOnTimeWithSeveralShards`.
- **Cost across shards.** An independent tester (a model) sent one 50 ms request with `n=16` every 2 s to 4 workers that cannot cancel. Another shard's best-effort completions fell from all to about 30% (578 of 1,931 and 591 of 1,935), with a p99 of 6 to 7 s. Without the fix, 9 of 14 of the wide requests timed out.
