# The delivered result of a removed worker was `result_unavailable` for a day

- **Symptom.** After a drain and a stop of the worker, a retry of a delivered request got 503 with the advice to retry, until its request ID expired. The documented answer is 410 `result_expired`.
- **Cause.** The catalog keeps a lost worker while its request IDs last, and a gateway took every listed worker for one that may return. An undelivered result ends that with its credit, but a settled one has no further event.
- **Fix.** A settled result is expired if its worker is removed: it has shut down after a drain, or has been lost for 10 minutes and its retention. The gateway still tries the worker and the stores first.
- **Cost.** A drained worker that is started again can serve a cached result after that 410. One that stops without `worker drain`, also under `--drain-timeout`, looks like a restart, so its results stay unavailable for those 10 minutes.
- **Test.** `TestDeliveredResultOfARemovedWorkerIsExpired`, `TestOnlyASettledResultExpiresWithItsRemovedWorker`.
