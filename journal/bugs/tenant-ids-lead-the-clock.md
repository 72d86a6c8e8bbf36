# Two tenants shared an ID while IDs led the clock

- **Found by** an independent reviewer (a model) of the restore fixes.
- **Symptom.** A tenant was created without a shard's report. After two later restores, one tenant could read another's response, and had its bills.
- **Cause.** That creation put the last ID 6 days ahead of the clock, so later epochs continued from it instead of jumping. A bulk creation gave a shorter lead. Models used the same code.
- **Fix.** No ID leads the clock. A history assigns only the ticks between its resumption and the present, with or without reports. `apply --dry-run` checks that too.
- **Test.** `TestRestoresAfterAMissingReportShareNoTenantID`. `TestHistoriesWithoutAShardsReportShareNoTenantID` now expects the limit with all reports too.
- **Cost.** See bulk-creation-after-restore.md.
