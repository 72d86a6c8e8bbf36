# An export of one tenant failed on another's pruned admission

- **Found by** a review (by a model) of the journal.
- **Symptom.** `audit export --tenant` failed, and asked for `--archive`, although it would have printed nothing of the ticket that it named.
- **Cause.** Only the admission has a ticket's tenant. Skipping every such outcome could omit the tenant's own bill.
- **Fix.** `audit prune` saves the tenants of the tickets that are still open in `shard-N/pruned-tickets`, which has a version and a checksum. An export skips only a ticket
  that this file gives to another tenant.
- **Cost.** `prune` decodes each segment that it deletes. A log without the file, such as a backup or a new replica, still asks for `--archive`.
- **Test.** `TestExportOfATenantIgnoresAnothersPrunedAdmission`, `TestClusterExportIgnoresAnothersAdmissionAfterTwoPrunes`.
