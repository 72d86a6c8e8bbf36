# Open: just after a restore or a move, a bulk creation of tenants is refused

- **Found by** an independent reviewer (a model) of the restore fixes.
- **Symptom.** `apply` of 400 new tenants fails with "retry in 3m10s", although every shard is up. It succeeds after that time.
- **Cause.** IDs have 32 bits and follow a clock of 2 ticks a second. A tick that has not passed may be assigned by another history.
- **Tried.** IDs were allowed to lead the clock once every shard had reported. That gave one tenant another's responses (tenant-ids-lead-the-clock.md), so it was removed. Wider IDs would fix both, and were not built.
- **Test.** `TestBulkCreationOfTenantsSucceedsJustAfterARestore`, an expected failure.
- **Epoch and counter, on paper.** The epoch alone takes 32 bits. A tenant ID is 4 bytes of every stored request key and a `uint32` in the learner's published protocol, so the pair needs a second key format and a new protocol version. That adds more than the 45 lines of the clock rule.
- **A faster clock, on paper.** 400 IDs within 2 s of each restore need 200 ticks a second, because a history cannot know of another from the same backup. 32 bits would then last 248 days.
