# A forward step of most clocks by over 30 minutes fails open tickets (open)

- **Found by** a review (by a model) of the journal.
- **Symptom.** With a step of 40 minutes, 7 of 925 conforming requests missed their deadline or failed.
- **Cause.** Cluster time follows such a step at once, and arrivals, timeouts, leases and retentions are all in cluster time.
- **Tried.** A build that follows every step at 25% passed the scenario (one run). It was not kept. The guards cannot tell a wrong step from a suspended host or a corrected clock,
  and once cluster time lags by an hour, every correctly dated UUIDv7 or ULID key is refused. After a suspension of 8 hours that would last 28 hours, by calculation.
- **Test.** `TestLargeClockStepFailsNoTicket` is expected to fail.
