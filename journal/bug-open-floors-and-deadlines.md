# Open bugs of floors and deadlines under overload, pauses and partial partitions

- **Found by:** earlier runs of the benchmarks, a review (by a model) of the journal, and an independent tester (a model) of floors.
- **Fix:** None was built for these. The README's known issues describe them.

| Test | Cause | Seen to fail as a Go test |
|---|---|---|
| `TestMovedTenantOutlivesItsFormerShard` | Request IDs stay on the former shard, which must vouch that a new one is unused | Yes |
| `TestGatewayThatCannotReceiveUsesNoFloor` | The guard cannot know that its answer was lost (`floors-at-the-gateway.md`) | Yes: 380 of 400 |
| `TestRepeatedLeaderPausesDelayNoRequest` | The failure timeout adapts to pauses (`leader-failure.md`) | Its scenario did |
| `TestOverloadedShardKeepsItsFloors`, `TestStarvedGatewayKeepsItsFloors` | One thread does the work, and it has too little time (`bug-overloaded-shard.md`, `peak-runs.md`, `packet-loss.md`) | Yes |
| `TestFullAcceptQueueDelaysNoOtherRequest` | The kernel gives no arrival time for a connection that it dropped (`overload.md`) | Yes |
| `TestPeakKeepsEveryPromise`, `TestSixHundredFortyGatewaysKeepEveryPromise`, `TestFloodOnSaturatedCoresDelaysNoContract`, `TestFloodThroughHAProxyMissesNoFloor`, `TestSlowdownOfWorkersDelaysNoRequest` | See `peak-runs.md`, `relays.md`, `overload.md`, `balancer.md` and `scheduler-ablation.md` | Not run. Those files record the failures of their scenarios |
