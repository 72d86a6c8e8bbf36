# The delivered result of a removed worker was `result_unavailable` for a day

- **Symptom.** After a drain and a stop of the worker, a retry of a delivered request got 503 with the advice to retry, until its request ID expired. The documented answer is 410 `result_expired`.
- **Cause.** The catalog keeps a lost worker while its request IDs last, and a gateway took every listed worker for one that may return. An undelivered result ends that with its credit, but a settled one has no further event.
- **Fix.** A settled result is expired if its worker is removed: it has shut down after a drain, or has been lost for 10 minutes and its retention. The gateway still tries the worker and the stores first.
- **Cost.** A drained worker that is started again can serve a cached result after that 410. One that stops without `worker drain`, also under `--drain-timeout`, looks like a restart, so its results stay unavailable for those 10 minutes.
- **Test.** `TestDeliveredResultOfARemovedWorkerIsExpired`, `TestOnlyASettledResultExpiresWithItsRemovedWorker`.

**An attempt at the result that follows its 410** (`experiments/drained-worker-saves-no-results.patch`): a drained worker does not save its fetched results when it stops. On processes:

| After a drain, a stop and a start | Unchanged | Patched |
|---|---|---|
| A client that has got the 410 retries (`TestExpiredResultStaysExpiredWhenItsDrainedWorkerReturns`) | Gets the result | Never gets it, in 3 of 3 runs |
| A client retries for the first time, as after a response that the network lost | Gets the result, in 3 of 3 runs | Never gets it, in 3 of 3 runs |

It was not kept: it loses a billed result, whereas the bug only serves a right one late. By reading, it also misses a worker that is drained after its stop, or returns after 10 minutes.
The worker cannot tell the two rows apart, since the 410 is given while it is down. An exact fix has to commit each such 410 to the ledger, and was not built.
