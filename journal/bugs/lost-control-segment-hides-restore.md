# A lost control segment hid a restore, so a partial bill was final

- **Found by** an independent tester (a model) of recent fixes.
- **Symptom.** `usage --data-dir --to` billed 5 of 25 completed requests with `final: true` and no `lost_data`. The range ended before a lost segment of the control log.
- **Cause.** Such a query read only the restores before the gap. A later restore can lose earlier tickets, because a shard's backup can be older than the control group's. Reports shared the mistake.
- **Fix.** A bill consults the control snapshot whenever the log has a gap. If that does not exclude a later restore, the query fails, unless the last terms of the control group and of
  its shards are of cluster epoch 0. Reports have only the check of the terms.
- **Cost.** With such a gap, a cluster that was ever restored or moved has no reports of earlier periods. It has their bills only from a data directory, and only if its snapshot shows no restore since the gap's start.
- **Test.** `TestLostControlSegmentHidesNoRestoreFromAnEarlierPeriod`.
