# `shard add` was refused during an outage of the last shard

- **Found by** an independent tester (a model) of the latest fixes.
- **Symptom.** With the guards of an old shard-2 down, `shard add --replicas` on healthy guards failed.
- **Cause.** The [check for a repeated command](repeated-shard-add-adds-two.md) took every last shard without a leader for a new one.
- **Fix.** It refuses only if no replica reports a commit after the bootstrap entry, and `--replicas` is absent or names that shard's guards.
- **Cost.** If no replica of the last shard answers, its age is unknown, so the command needs `--replicas`.
- **Test.** `TestLeaderlessShardBlocksOnlyAPossibleRepetition`.
