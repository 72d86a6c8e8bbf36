# A request of several sequences never started beside long conforming requests, and blocked a third contract

- **Found by:** an independent tester (a model) of the core.
- **Symptom:** On 4 workers of 8 slots that cancel at once, one contract held its share of 16 slots with 45 s streams, some on every worker. All 20 requests with `n=8` of a second
  contract timed out, and 44 of a third contract's 80 requests with `n=1` were late, by up to 9 s.
- **Cause:** Room for the largest slot share was kept only from lent jobs on workers that cannot cancel, although nothing preempts a conforming job either. The job with `n=8` was then assigned
  again and again to workers where it could not fit. A worker starts its queue in order, so it kept the free slots idle.
- **Fix:** Conforming jobs that are expected to be long leave room on one worker for the largest share of another contract, while the other workers can start them. A conforming job of several sequences is
  not assigned where the shard's long-running jobs leave too few slots. After a rejection or its deadline, its assignments are speculative in every pool: the worker, which sees all shards' jobs,
  rejects it unless it expects the slots, and the job backs off. Now no request of either contract is late.
- **Cost:** With several contracts, long conforming requests are packed on up to one worker fewer, where a batching server generates more slowly, and can preempt lent work while that worker has free slots.
  From its fourth rejection, a request of several sequences can start up to 1 s after its slots are free.
- **Requests that only may be long,** because their `max_tokens` is absent or generous, now leave that room too, while another worker has a free slot and the reserved one has at most a quarter of the slots.
  On 4 simulated workers, ordinary traffic's median rose from 72.9 to 73.5 ms; a batching server may lose more. Preempting elsewhere to keep the room was also tried, and raised the p99 of the added latency from 7 to 30 ms.
- **Still open:** The request itself is late if long conforming requests are already on every worker: they belong to its own contract, were not expected to be long in a small, full or unequal pool (`requests-without-max-tokens-avoid-the-fastest-worker.md`), or started before its floor was raised or a worker
  was lost. No placement can prevent the last two: a started request is never moved, and those within a share may not be preempted.
- **Test:** `TestSequencesStartBesideLongConformingJobs`, `TestSequencesThatFitNoWorkerDelayNoOtherContract`, `TestSequencesStartBesideUnexpectedlyLongConformingJobs`; expected to fail: `TestSequencesStartAfterAFloorIncrease`.
