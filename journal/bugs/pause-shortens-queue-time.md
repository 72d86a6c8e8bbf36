# A gateway's pause made its queued tickets fail early

- **Found by:** an independent tester (a model).
- **Symptom:** After a 1.5 s pause of a gateway, its queued assured tickets failed with `timeout` after 3 s, before `deadline_ms` and `queue_timeout`. One rejection by a worker had the same effect.
- **Cause:** For P4, a ticket that has lost its gateway or worker may stay queued for only 3 s. The limit stayed when both turned out to be alive.
- **Fix:** The scheduler records each loss, and drops it when it is due if the same gateway holds the ticket and the worker is live.
- **Cost:** A best-effort ticket that a live worker rejects can also wait until `queue_timeout`.
- **Test:** `TestJobOfAPausedGatewayWaitsUntilQueueTimeout`, `TestUnassignedJobExpiresEarlyOnlyIfItsWorkerDied`.
