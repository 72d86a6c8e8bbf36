# Open: just after a restore or a move, a bulk creation of tenants is refused

- **Found by** an independent reviewer (a model) of the restore fixes.
- **Symptom.** `apply` of 400 new tenants fails with "retry in 3m10s", although every shard is up. It succeeds after that time.
- **Cause.** IDs have 32 bits and follow a clock of 2 ticks a second. A tick that has not passed may be assigned by another history.
- **Tried.** IDs were allowed to lead the clock once every shard had reported. That gave one tenant another's responses (tenant-ids-lead-the-clock.md), so it was removed. Wider IDs would fix both, and were not built.
- **Test.** `TestBulkCreationOfTenantsSucceedsJustAfterARestore`, an expected failure.
- **Epoch and counter, on paper.** The epoch alone takes 32 bits. A tenant ID is 4 bytes of every stored request key and a `uint32` in the learner's published protocol, so the pair needs a second key format and a new protocol version. That adds more than the 45 lines of the clock rule.
- **A faster clock, on paper.** 400 IDs within 2 s of each restore need 200 ticks a second, because a history cannot know of another from the same backup. 32 bits would then last 248 days.
- **A block ahead of the clock, on paper.** If a history may use the next L ticks and each later one starts L ticks ahead, two restores within L ticks of each other still overlap. That is the case of a restore that is repeated.
- **A random block, on paper.** IDs must rise, so each restore could skip at most about 2^26 of them, for 64 restores. Two histories of one backup with 10,000 new tenants each would then overlap once in 3,400 times, and give one tenant another's responses. That is worse than the wait.
- **No allocation in 32 bits fixes it.** Two histories from one backup have the same inputs except for the clock, so their IDs differ for certain only as a function of it. If each needs N IDs within T seconds,
  restores every T seconds use all IDs after 2^32 T / N seconds: 248 days for the test's 400 in 2 s, and 10 days for 10,000.
- **Built and undone: `apply` waits** (`experiments/waiting-apply.patch`). The refusal carried `Retry-After`, and `apply` slept that long and repeated the change with a new fencing token.
  An independent tester (a model) showed that it then reverted a floor that another `apply` had raised meanwhile (3 of 3), and with `--prune` deleted a new tenant (2 of 2). That is worse than a refusal.
  With its first token it would instead fail after the wait whenever any change was made meanwhile. The rate would be unchanged either way.
