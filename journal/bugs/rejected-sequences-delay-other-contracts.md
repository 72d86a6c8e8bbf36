# A request of several sequences was reassigned without backoff, and delayed other contracts

- **Found by:** an independent tester (a model) of the gateway and scheduler, in the fix of `rejected-sequences-never-run.md`.
- **Symptom:** With 2 shards, workers that cannot cancel, and the other shard's long requests in the lendable slots, an in-floor request with `n=8` was assigned up to 95 times.
  Of another contract's 600 conforming requests, 550 were late on the same shard, and 46 on the other.
- **Cause:** A job that was wider than every reserve, or past its deadline, went straight back to a worker after each rejection. There it waited for pinned slots at the head of the queue, which starts in order.
  Its rejections also marked healthy workers as slow or congested.
- **Fix:** Such an assignment is speculative. The worker, which sees every shard's jobs, rejects it on arrival unless it expects the slots. That rejection does not change the worker's health. The job tries other
  workers first, and from its fourth rejection backs off from 50 ms to 1 s, outside the pool's queues. Now there are at most 17 assignments, and none of the 600 is late. When the long requests end, every request with `n=8` completes.
- **Cost:** Such a job can start up to 1 s after its slots are free, or miss slots that are free only briefly. This fix alone starved it beside another shard's continuous best-effort load:
  16 to 20 of 30 requests with `n=8` timed out on the real system, and none before. See `wide-requests-starve-beside-lent-load.md` for that fix.
- **Test:** `TestRejectedJobsOfSeveralSequencesDelayNoOtherContract`, `TestRejectedJobOfSeveralSequencesTriesEveryWorkerAndBacksOff`, `TestJobInBackoffCanBeWithdrawn`.
