# An export of one tenant fails on another's pruned admission

- **Found by** a review (by a model) of the journal.
- **Symptom.** `audit export --tenant` fails, and asks for `--archive`, although it would print nothing of the ticket that it names.
- **Cause.** Only the admission has a ticket's tenant.
- **Fix.** None. Skipping the outcome could omit the tenant's own bill. The tenant would have to be in every record of a ticket.
- **Test.** `TestExportOfATenantIgnoresAnothersPrunedAdmission`, which is expected to fail.
