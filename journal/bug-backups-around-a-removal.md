# Backups from both sides of a guard's removal do not combine

- **Found by** a review (by a model) of the restore.
- **Symptom.** `restore` refuses a shard's log from before a removal together with a control log from after it. Backups from one side restore.
- **Cause.** Every voter of a restored log must start, and the control log has the shard's voter as removed.
- **Fix.** None. The restore would have to revive a removed member, or rewrite the shard's voters.
- **Test.** `TestShardFromBeforeARemovalRestoresWithALaterControlLog`, which is expected to fail.
