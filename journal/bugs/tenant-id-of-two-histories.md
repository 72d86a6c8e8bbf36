# After two rollbacks, a tenant had another tenant's bills

- **Found by** a review (by a model) of the fix of second-rollback-loses-former-shard.md.
- **Symptom.** The control voters were rolled back to before the creation of a tenant without requests, another tenant was created and served, and then a later snapshot was restored. `usage` of the first tenant had the second's bills.
- **Cause.** No shard knew the first tenant's ID, so the second got it too.
- **Fix.** Each epoch has its own IDs (skipped-shard-ids.md). IDs that earlier releases assigned twice stay ambiguous.
- **Test.** `TestTenantsOfTwoHistoriesShareNoBills`.
- **Cost.** None of its own.
