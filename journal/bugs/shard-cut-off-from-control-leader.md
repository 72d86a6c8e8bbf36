# A shard that was cut off from only the control leader missed a raised floor, and then stopped

- **Found by:** an independent tester (a model) of floors.
- **Symptom:** With 9 guards, the links from the control leader to one shard's three guards failed. Every group kept its majority. The shard admitted 10 of a floor that was raised to 60,
  and after 2 s it answered `guard_unavailable`.
- **Cause:** Only the control leader's own connections carried the control log, which has the plans and the lease, and the shards' reports.
- **Fix:** A link is silent after three unanswered pings, and each pong lists the silent peers. The control group's messages to a silent peer are also sent through a guard that reaches it.
  Shard reports take that path, and the clock follows that guard. Raft already tolerates duplicates and reordering. A relayed message only replicates: votes are dropped, and a response
  counts toward a commit, but not as contact with a quorum. Otherwise a leader could stay that few workers and operators reach.
  Following a peer's catalog was not built: it would give the catalog a second writer, beside the replica's own log, snapshots and epochs.
- **Cost:** A new frame, and a list in each pong (node protocol 6). Control messages are sent twice while a link is silent. If the leader dies, a voter behind a relay waits for its
  failure timeout, where it had no leader before.
- **Test:** `TestShardCutOffFromOnlyTheControlLeaderKeepsItsFloors` on processes. `TestPartitionOfAShardFromTheControlLeaderMissesNoFloor` fails 100 of 100 seeds without the relay,
  and none of 1,500 with it. `TestRelayedMessagesSustainNoLeader` and `TestRelayedMessagesElectNoLeader` cover elections.
- **Later:** Snapshots and recoveries still needed a direct connection: [control-snapshot-needs-a-direct-link.md](control-snapshot-needs-a-direct-link.md).
