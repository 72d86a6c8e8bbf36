# A guard behind a relay could neither get a control snapshot nor recover a lost disk

- **Found by:** the simulation, during the fix of [shard-cut-off-from-control-leader.md](shard-cut-off-from-control-leader.md).
- **Symptom:** A guard without a link to the control leader never caught up once it lacked entries that had left the leader's memory. If all guards of a shard did, it admitted nothing.
- **Cause:** Streams were only dialed directly, the leader sent snapshots and admissions only to peers with recent direct messages, and relayed messages of a recovery were dropped.
- **Fix:** A stream of the control group takes the route of its messages: each relay dials the next hop and copies bytes. As for a relayed frame, the first relay names the sender, and each hop must shorten the route.
  A stream ends when its link is silent and another route is not, because its timeouts of 3 s and 30 s exceed a shard's lease.
  The leader accepts a relayed status, and the follower a relayed admission. The fence's argument depends only on the other voters' logs, not on the path. Only a leader accepts that status, so a restored group still resumes over direct links.
- **Cost:** A new stream label (node protocol 6). A relay carries up to 64 MiB/s for each sender. A transfer whose route changes starts again.
- **Test:** `TestShardThatNeedsAControlSnapshotThroughARelayMissesNoFloor` (simulated; its model of a stream now follows the router's hops), `TestRelayedFollowerRecoversALostDiskFromASnapshot` and `TestRandomFaultsWithRelaysKeepSafetyAndLiveness`.
  On processes: `TestShardCutOffFromTheControlLeaderRecoversItsControlLogs` and `TestShardTwoRelaysFromTheControlLeaderAdmits`.
