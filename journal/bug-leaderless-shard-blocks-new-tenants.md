# After a restore, a shard without a leader blocks new tenants

- **Found by** a review (by a model) of the restore.
- **Symptom.** `apply` refuses a new tenant, and names the shard, if the control leader has changed since the shard last had a leader. Existing tenants are unaffected.
- **Cause.** A shard may know tenant IDs that the restored catalog lacks. Only the control leader's memory records that every shard has reported them.
- **Fix.** None. The catalog would have to record that, which changes its format.
- **Test.** `TestNewTenantNeedsNoShardThatReportedToAnEarlierLeader`, which is expected to fail.
