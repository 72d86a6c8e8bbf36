# The refusals of a gateway that never reached a shard were unmarked (open if it reached none)

- **Found by** a developer (a model), while fixing [the restart for a new epoch](epoch-restart-drops-refusal-counts.md).
- **Symptom.** While one of two shards was down, a gateway started, answered 15 in-floor requests with `guard_unavailable`, and stopped in order.
  After the shard's return, `report` had no row for them, and `status` showed no missed floor.
- **Cause.** A shard expected counts only from the gateways in its own log.
- **Fix.** Reports, `status` and the dashboard compare the shards' gateways. One that a shard lacks makes that shard's counts incomplete for its lifetime.
  `floorguard_counts_incomplete` and `report --data-dir` do so among the shards that the guard hosts.
- **Cost.** A report with `--tenant` also reads the other shards within 5 minutes of its range. Guards exchange one range for each shard and gateway for a status.
  The rows are marked even if that gateway had no request.
- **Test.** `TestGatewayThatReachedOnlyAnotherShardMarksItsRows`, `TestShardLacksTheCountsOfAGatewayThatReachedOnlyAnother`.
- **Open.** If a gateway exchanges no message with any guard and never returns, every disk of the cluster is the same as if it had never run. A report is a function
  of those disks, so it can mark that run only by marking every row of every run. Counts on the gateway's disk need its return, and a list of gateways cannot have one that
  never registered. No fix is possible unless operators declare each gateway beforehand, or a gateway gives no answer before its first contact, which would
  replace the promised `guard_unavailable` with an equally uncounted failure. `TestRefusalOfAGatewayThatNeverReachedAGuardIsMarked` is expected to fail.
  A gateway that reaches the control group but no shard is unmarked too. The control log could record it; that was not built.
