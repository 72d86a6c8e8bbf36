# `shard add` after `--restored` started a false restore

- **Found by** an independent tester (a model) of storage.
- **Symptom.** Every gateway and worker restarted, and `status` reported lost bills. With the flag on two of three guards, the new shard had no leader.
- **Cause.** The flag applied to every replica that the process opened later.
- **Fix.** It applies once, and not to a replica that the process has created.
- **Test.** `TestShardAdditionSurvivesAnInterruptedCreation`.
- **Cost.** None known.
