# After two rollbacks, an intact shard's requests ran again

- **Found by** an independent reviewer (a model) of the restore fixes.
- **Symptom.** The control voters were rolled back to before a tenant's creation, and then to before its move. 10 keys got 20 bills, and the tenant's usage omitted the target's bills.
- **Cause.** The first catalog lacked the tenant, so its ownership was not merged, and that epoch's plans replaced it in the shard's ledger. The second epoch had nothing to merge.
- **Fix.** `NewShardPlans` also takes a tenant's bills or window counts in the ledger as evidence of ownership. Plans never remove those.
- **Test.** `TestSecondRollbackFindsTheRequestsOfATenantThatTheFirstLacked`.
- **Cost.** A scan of the accounts in each step before a shard's first entry of an epoch.
