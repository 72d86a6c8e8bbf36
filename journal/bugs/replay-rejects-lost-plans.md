# `audit replay` fails after a rollback of the control group behind a shard

- **Found by** a developer (a model) of the restore fixes.
- **Symptom.** It exits with 1, and names plan versions of the shard.
- **Cause.** audit/reservations.go compares each version in a shard's log with the control log, which has lost it or has used its number again.
- **Fix.** Replay finds each restore of the control group. A shard's plans are unverified if it logged them before that epoch and after the last surviving control entry,
  with a version above the last surviving one, or in an epoch that the control log has lost. So are the lease and shard of the decisions under them, and the shard of a lost tenant.
  Replay prints the counts instead of "all invariants hold". The ledger's own checks still apply to all records.
- **Test.** `TestReplayAcceptsThePlansThatAControlRollbackHasLost` on processes. `TestReplayExemptsOnlyWhatAControlRollbackCanHaveLost` has forged plans on each side of those limits.
- **Cost.** A forged plan inside the lost period is only counted: nothing remains to compare it with.
- **Failed first.** Finding the restores by Raft term passed a unit test, but entries that a guard serves have no term.
