# Results expired while no client could fetch them

- **Found by** an independent tester (a model) of the core.
- **Symptom.** Clients that stayed connected or polled got a billed `result_expired` after a guard outage, a gateway's partition from the guards, or a full stop, each longer than `--result-retention`.
- **Cause.** The retention ran on the wall clock from the job's end, but a fetch needs a gateway, the guards and a committed outcome.
- **Fix.** A worker extends the retention by the time without leases or without any gateway, and by the age of its saved file. A gateway restarts the retention every 5 s
  while a completion waits for its commit.
- **Test.** `TestRetentionExcludesOutages`, `TestRetentionIsRenewedWhileACompletionWaitsForItsCommit`, `TestExtendedRetentionEndsAfterItsRemainder`.
- **Cost.** Responses stay in memory through an outage. Its first second still counts.
- **Superseded.** This missed partial outages, stopping workers, and workers that were away for longer than their retention.
  See `retention-runs-during-partial-outages.md` and `long-worker-stop-loses-saved-results.md`.
- **Longer stop.** An independent tester (a model) of billing saw a drained worker still run 110 s into a guard outage, with a `--shutdown-timeout` of 5 s and a retention of 60 s; it used to
  exit after 62 s. The gateway's renewals cause that, until `request_timeout`. The code was left as it is and the manual corrected, because an exit at the old bound drops a result that may yet be billed.
