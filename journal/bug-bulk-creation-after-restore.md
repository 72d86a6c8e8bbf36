# Open: just after a restore or a move, a bulk creation of tenants is refused

- **Found by** an independent reviewer (a model) of the restore fixes.
- **Symptom.** `apply` of 400 new tenants fails with "retry in 3m10s", although every shard is up. It succeeds after that time.
- **Cause.** IDs have 32 bits and follow a clock of 2 ticks a second. A tick that has not passed may be assigned by another history.
- **Tried.** IDs were allowed to lead the clock once every shard had reported. That gave one tenant another's responses (bug-tenant-ids-lead-the-clock.md), so it was removed. Wider IDs would fix both, and were not built.
- **Test.** `TestBulkCreationOfTenantsSucceedsJustAfterARestore`, an expected failure.
