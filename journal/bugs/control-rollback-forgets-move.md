# A rollback of the control group past a move ran a key twice

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** The target shard had lost nothing, but a retry ran and was billed again on the source. `usage --tenant` omitted the target.
- **Cause.** The restored catalog's ownerships replaced the later ones in the shard's log.
- **Fix.** Before its first entry of an epoch, each shard has the control group merge its ownerships and exceed its plan version. The shard becomes
  a sealed owner (late-merge-runs-requests-twice.md). Until every shard has reported, the API keys stay suspended.
  `restore acknowledge --force` exists because a shard that is lost for good would otherwise suspend all tenants for ever.
  A rollback without `--restored` suspends nothing by itself, but a retry is refused until the merge (cold-copy-serves-before-merge.md), unless the rollback is undetected (undeclared-rollback.md).
- **Test.** `TestControlRollbackKeepsTheMoveInAShardsLog`, `TestRestoredCatalogKeepsEveryShardThatOwnedATenant`, `TestTenantReturnsFromAShardThatARestoreHasLost`,
  `TestChangesThatDependOnLostStateNeedEveryShard`.
- **Cost.** After a restore, one shard without a leader delays the acknowledgement for all tenants.
  A shard's first step of an epoch can wait for one control change and 50 ms.
