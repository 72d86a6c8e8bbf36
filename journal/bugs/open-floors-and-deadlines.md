# Open bugs of floors and deadlines under overload, pauses and partial partitions

- **Found by:** earlier runs of the benchmarks, a review (by a model) of the journal, and an independent tester (a model) of floors.
- **Fix:** None. The sections below have attempts and arguments. The README's known issues describe them.

| Test | Cause | Seen to fail as a Go test |
|---|---|---|
| `TestMovedTenantOutlivesItsFormerShard` | Request IDs stay on the former shard, one of whose replicas must vouch that a new one is unused (`moved-tenant-needs-former-majority.md`) | Yes |
| `TestGatewayThatCannotReceiveUsesNoFloor` | The guard cannot know that its answer was lost (`../floors-at-the-gateway.md`) | Yes: 380 of 400 |
| `TestRepeatedLeaderPausesDelayNoRequest` | The failure timeout adapts to pauses (`../leader-failure.md`) | Yes: 2 of 3 runs |
| `TestOverloadedShardKeepsItsFloors`, `TestStarvedGatewayKeepsItsFloors` | One thread does the work, and it has too little time (`overloaded-shard.md`, `starved-gateway.md`, `../peak-runs.md`, `../packet-loss.md`) | Yes |
| `TestFloodAboveAFloorMissesNoFloorOnASlowShard` | A contract's attempts need no credit until the leader states that the floor is full (`overloaded-shard.md`) | Yes |
| `TestFloodThroughHAProxyMissesNoFloor` | HAProxy cannot rank a connection before it has accepted it (`../balancer.md`) | Only in a void run on 3 cores |
| `TestFullAcceptQueueDelaysNoOtherRequest` | The kernel gives no arrival time for a connection that it dropped (`../overload.md`) | Yes |
| `TestFloodOnSaturatedCoresDelaysNoContract` | Refusing the flood saturates the cores too (`flood-on-saturated-cores.md`) | Its scenario failed in `bench` |
| `TestPeakKeepsEveryPromise`, `TestSixHundredFortyGatewaysKeepEveryPromise`, `TestSlowdownOfWorkersDelaysNoRequest` | See `peak-collapses-under-steal.md`, `../peak-runs.md`, `../relays.md`, `../overload.md` and `../scheduler-ablation.md` | Not run. Those files record the failures of their scenarios |

## A former shard without a majority

Requests that cannot be on the former shard already avoid it. `TestKeylessAndTimestampedRequestsOutliveTheFormerShard` kills its majority 2 s after a move: keyless requests keep their exact floor, and a new UUIDv7 is admitted.
In those 2 s the former shard can have counts of the current window, which P3 needs.

For any other key, the surviving nodes have the same state whether or not the lost majority admitted it. Admitting it breaks P5 in one case, and refusing it breaks P1 in the other. A surviving minority may lack the entry.
So only a copy of the IDs before the move ends can fix this, up to 86 GB for each replica (`../tenant-moves.md`). A filter would still refuse its false positives. A [prototype](moved-tenant-needs-former-majority.md) of that copy passes the test, but holds only 76,800 IDs.

## Repeated pauses of a leader

The part of the failure timeout above 120 ms (`burstGap` in `detector.go`) was made to decay faster, and was removed. In the replication simulator, with the scenario's twelve pauses and 10 seeds; the elections are those of one minute with a random pause every 100 ms:

| Half-life of that part | Longest stall, a pause every 800 ms | Every 400 ms | Elections, pauses of up to 150 ms | Up to 300 ms |
|---|---|---|---|---|
| 1 s (shipped) | 363 ms | 365 ms | 1 | 3 |
| 500 ms | 140 ms | 365 ms | 5 | Not run |
| 250 ms | 135 ms | 241 ms | 10 | 21 |
| Removed | 135 ms | 136 ms | 22 | 39 |

A faster decay only moves the bug to closer pauses. The removal fixes it: on processes the test passed 3 of 3 runs, against 1 of 3. It is not shipped, because machines that all stall then elect 13 to 22 times as often,
and a leader's failure at the peak stalls requests for 200 to 430 ms (`../leader-failure.md`). Whether that is worse was not measured. It needs runs of the peak with CPU steal.

## A full accept queue

With `somaxconn` at 128, four contracts missed P7. A request whose handshake the kernel dropped first reaches the gateway after the pause. The gateway has the same input as if the tenant had sent a burst then.
P7 must treat the start of such a burst as conforming, so it takes the bucket's tokens from the tenant's other requests. More listeners, which were not built, would only multiply a finite queue, as `somaxconn` does.
