# Old cold copies served before the shards' plans were merged

- **Found by** an independent reviewer (a model) of the restore fixes.
- **Symptom.** The control voters started without `--restored` on copies from a clean shutdown before a move, the gateways and workers restarted, and the move's target was down. 10 keys got 20 bills, and `status` later showed no restore.
- **Cause.** The start looks like a move of the directories, so no API key is suspended, and requests did not wait for the shards' reports.
- **Fix.** The refusal of retry-precedes-merge.md applies whenever the control group resumes from copied data, declared or not. `status` warns of it.
- **Test.** `TestColdCopiesFromBeforeAMoveRunNoRetryAgain`.
- **Cost.** After a plain move of all control voters' directories, requests with a new key are refused until every shard has had a leader once, including one that is still being created.
  Restarts, elections and moves of a shard's or a single voter's directory refuse nothing.
