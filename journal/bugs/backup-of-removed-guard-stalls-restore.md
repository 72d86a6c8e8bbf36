# A restore with a removed guard's backup left its shards without a leader

- **Found by** an independent tester (a model) of storage.
- **Symptom.** All guards restored an earlier backup together with one of a guard that had been removed since. Every request then got `guard_unavailable`.
- **Cause.** That guard's control log ends after its removal from the Raft group, but before the catalog marks it as removed. The restore gave it the shard again. It received
  no further control entry, so it never opened the shard, and the other replicas waited for it.
- **Fix.** A leaving member that the catalog no longer lists for a shard counts as removed from that shard. `restore` refuses a leaving guard that votes in no
  group: restored, it stayed in the old epoch, and so did a worker that sent its heartbeats there, so requests timed out.
- **Cost.** As after a complete removal, the shard may resume with two voters, and `restore` refuses if no majority of its voters is left. `member remove` must be repeated.
- **Test.** `TestShardFromBeforeARemovalRestoresWithTheRemovedGuardsBackup`.
