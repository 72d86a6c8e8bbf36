# After a restore, a shard without a leader blocked new tenants

- **Found by** a review (by a model) of the restore.
- **Symptom.** `apply` refused a new tenant, and named the shard, if the control leader had changed since the shard last had a leader. Existing tenants are unaffected.
- **Cause.** A shard may know tenant IDs that the restored catalog lacks. Only the control leader's memory recorded that every shard had reported them.
- **Fix.** The catalog records the last epoch in which every shard has reported. The next restore or move starts another epoch.
- **Cost.** Catalog change 7. After a restore, new tenants still wait until every shard has had a leader under one control leader.
- **Test.** `TestNewTenantNeedsNoShardThatReportedToAnEarlierLeader`.
