# Backups of diverged histories can give one ID to two tenants

- **Found by:** an independent tester (a model) of the operator's tools.
- **Symptom:** A second restore combined a control log from after the first with a shard's backup from the period that the first had lost. A new tenant got the responses and bills of the lost tenant with its ID.
- **Cause:** `restore` took the latest log of each group, and compared only a shard's creation epoch.
- **Fix:** A new epoch no longer reuses IDs (tenant-id-of-two-histories.md), but those of 0.3.0 did, and moves can still diverge. Each backup has its own control log. `restore` refuses a shard if that log has diverged from the chosen one, and the two catalogs disagree on a model's name, or on the name or shard of one of the shard's tenants. If a lost segment prevents the comparison, different epochs count as diverged.
- **Tried first:** Refusing every diverged control log. It stopped the tester's case, but would also refuse a shard that stayed intact through a restore of the control group, whose lost IDs are reserved.
- **Cost:** The backup of such an intact shard is still refused if one of its tenants moved, because the control log does not say which shards were restored. A tenant with the same ID, name and shard in both histories counts as one tenant.
- **Tests:** `TestRestoreRefusesBackupsWithDivergedTenants`, `TestOnlyAReusedIDOrAMoveIsACatalogConflict`.
