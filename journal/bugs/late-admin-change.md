# An abandoned `apply` reverted later ones

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** A stalled attempt arrived after the command had succeeded through another guard, and after a second `apply`. With `--prune` it deleted the second file's tenant.
- **Cause.** Nothing ordered the requests but their arrival. A retry after a lost response had the same effect.
- **Fix.** Each change first takes a fencing token, the version of a new control log entry, and sends it with every attempt. The catalog keeps the last 1,024 tokens that committed. No command, and no change of a replica, follows one with a higher token; membership changes are [ordered apart](membership-change-starves.md). A repeated `apply` or drain succeeds without effect. Changes of guards and moves are [fenced by their subject](retry-reverts-later-move.md). The other changes cannot take effect twice. A superseded change backs off for a random time before it takes a new token. For a program that sends no token, the first guard takes one, and drops the request if its connection has closed by then. That cannot exclude a close that is delayed for longer than the request, so this case [stays open](late-change-without-token.md).
- **Test.** `TestAdminChangeNeverFollowsALaterOne`, `TestFencedCommandRunsAtMostOnceAndNeverAfterALaterOne`.
- **Cost.** One more request and commit for each change. Catalog format 5.
