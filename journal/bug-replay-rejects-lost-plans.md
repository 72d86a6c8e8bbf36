# `audit replay` fails after a rollback of the control group behind a shard (open)

- **Found by** a developer (a model) of the restore fixes.
- **Symptom.** It exits with 1, and names plan versions of the shard.
- **Cause.** audit/reservations.go compares each version in a shard's log with the control log, which has lost it or has used its number again.
- **Fix.** None was tried. Replay would have to match versions by epoch, and report those of a lost period as unverifiable instead of as violations.
- **Test.** `TestReplayAcceptsThePlansThatAControlRollbackHasLost`, which is expected to fail.
- **Cost.** None.
