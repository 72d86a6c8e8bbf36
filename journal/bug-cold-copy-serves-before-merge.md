# Old cold copies serve before the shards' plans are merged (open)

- **Found by** an independent reviewer (a model) of the restore fixes.
- **Symptom.** The control voters start without `--restored` on copies from a clean shutdown before a move, the gateways and workers restart, and the move's target is down. 10 keys got 20 bills, and `status` later showed no restore.
- **Cause.** The start looks like a move of the directories, so no API key is suspended, and requests do not wait for the shards' reports.
- **Fix.** None was attempted, for lack of time. Requests could wait for every shard's report in each new epoch, but one shard that is down would then stop all tenants after a plain move of the directories.
  Starting old copies with `--restored` avoids the bug, and `--watermark-dir` detects them.
- **Test.** `TestColdCopiesFromBeforeAMoveRunNoRetryAgain`, which is expected to fail.
- **Cost.** None.
