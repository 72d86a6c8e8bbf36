# `restore` said that no backup had a shard that one had

- **Found by** an independent reviewer (a model) of the restore fixes.
- **Symptom.** It failed with one backup of a lost shard, and one of a later shard with the same ID.
- **Cause.** It kept the log with the higher term, and only then removed that log as lost.
- **Fix.** It selects the control log first, and compares only the shards of that catalog.
- **Test.** `TestRestoreTakesTheShardOfTheLatestCatalog`.
- **Cost.** All sources are open at once.
