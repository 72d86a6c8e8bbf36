# The whole-cluster simulation

## Problem

Each state machine had its own tests, but the promises depend on how they interact across failures. Real-process fault
tests cover a few dozen schedules an hour and cannot repeat one.

## Design

| Option | Result |
|---|---|
| Run the real processes under a virtual clock | Not built. It would cover the drivers too, but goroutine order is not seedable, so a failure could not be replayed. |
| Replace Raft with an ideal log | Not built. The Raft core is about 60% of a seed's processor time, but failover timing is what P1 depends on. |
| The production state machines and encodings, with drivers written again | Chosen. About 0.14 s of one core for 11.6 simulated seconds, on a shared machine. The cost is a second copy of the guard's routing, which must follow the first. |

Connections behave like TCP instead of dropping single messages, because the sessions assume order. That choice found
bugs 2 and 3: data that a partition blocked arrives seconds later, even after its sender died.

Planted bugs live in the drivers, so the product has no switch for them.

## Bugs found

Seeds are those of the first runs, and do not reproduce on later commits. Each bug has a unit test instead.

| | Found by | Bug | Fix | Test |
|---|---|---|---|---|
| 1 | Seeds 222, 312, 412, 485, 715 of the first 1,000 | **Two outcomes (P4).** A ticket failed without starting, a retry reused its request ID, and the first gateway then restated its hold. The leader no longer had the outcome and answered `gateway_lost`, while the log said `timeout` or `capacity_shortfall`. | That gateway answers `guard_unavailable`, as it does past the retention. | `TestWatchOfSupersededTicketGetsNoInventedOutcome` |
| 2 | Seed 918 | **A second ticket for a completed request ID (P5).** A generated ID skipped the archive. The first attempt was delayed, the client retried with the ID from its 503, and the retry completed and was evicted. The first attempt was then admitted, and another retry would have attached to it and run it. | An attempt older than 100 ms is always looked up. | `TestDelayedAttemptWithGeneratedIDIsLookedUp` |
| 3 | Seeds 618, 638, 943 | **A dead worker counted for over 2 s (P3).** A heartbeat that was delayed on its way renewed the lease on arrival. A paused relay could revive an expired worker the same way. | Heartbeats carry their send time on the lease clock. Silence counts from it, and one older than 1 s is ignored. | `TestDelayedHeartbeatProlongsNoLease` |
| 4 | Seed 584 | **A guard outage expired healthy workers (P2).** Workers back off to one guard a second during an outage, and had about 1 s of lease left after it. | No lease ends for 1.8 s after a gap of 1 s in the control log. | `TestWorkersGetTimeToReconnectAfterAnOutage` |
| 5 | Reading | **Unbounded memory.** The leader released evicted generations of request IDs only in a batch with a lookup. With generated IDs alone, the SDKs' default, it kept 250,000 entries for each generation. | Every batch releases them. | `TestEvictedGenerationsAreReleasedWithoutLookups` |
| 6 | Seeds 3793, 28123 of 40,000 | **Bug 3 again, with an election (P3).** The send time was only in the deposed leader's memory. | A delayed heartbeat after a silence is logged with its send time. | `TestDelayedHeartbeatProlongsNoLease` |
| 7 | Seeds 23192, 25722, 33137 | **Best-effort admitted over 2 s into a shortfall (P2).** A new shard leader had its lease from the log, and read the shortfall from its own older catalog. | It admits no best-effort request until its catalog is current. | `TestLeaderWithOldCatalogAdmitsNoBestEffort` |
| 8 | The first 16 of 123 failures in 50,000 seeds | **Floors missed after healing.** A ten-minute-old change let only a steady guard set a gateway's clock back. After all guards restarted with an earlier cluster time, the gateway took its catalog for stale for 4 s. | With no steady guard, any guard may set the clock. | `TestClockFollowsGuardsThatAllRestarted` |

For bug 3, ignoring every heartbeat older than 200 ms would bound the lease exactly, but a loaded machine with that
round trip would lose all its workers. The send time is therefore kept in the leader's memory and logged only when a worker misses a round.

## Wrong checks and harness bugs

| Symptom | Cause |
|---|---|
| A worker stayed unhealthy after healing | A pause reordered the two events of a simulated hang. |
| A gateway was not ready 3 s after healing | A dial took four injected delays, with no timeout. |
| A cancelled stream billed fewer tokens than its executor produced | The executor could not cancel and ran on after the outcome. The check now requires equality only for a completion. |
| A ticket closed 5.4 s after its gateway died | The attempt reached the leader 4 s after that death. The limit now counts from the later of the death and the decision. |
| A probe timed out after healing | Cluster time was still stepping forward in stages. The probe now waits for that. |

## Bug 9: a shortfall after overlapping guard failures

The fix for bug 4 is partial. In 9 of about 7,400 seeds with guard outages, and 18 of 10,000 in a later run, a healthy worker still
expired. The nine that were read had several guard failures within 3 s. Each short leadership advances the lease clock and
forgets the grace period, while the worker tries one guard at a time. A longer or durable grace period would keep
dead workers for over 2 s, and faster dialing would multiply the handshakes during an outage.

The check was at first weakened to count these cases. That was wrong, and so was the guess about a durable grace period:
logging it, as a later start of each worker's silence, does not lengthen it. A worker now also keeps its last two candidate
connections instead of one, which needs no more handshakes. With both changes and the strict check restored, 8,000 seeds
pass, against 3 cases in 4,000 before. The two changes were not measured apart.

The first version of the fix backdated the silence of a healthy worker between two rounds, and expired it as the grace period
ended. The strict check found that within the same 8,000 seeds.

## Runs

| Commit | Seeds | Result |
|---|---|---|
| Before and during the first fixes | 1,000, then 2,500 | Bugs 1 to 4 |
| e7cc944 | About 37,000 of 40,000, in 200 s of 32 cores | 15 failures: bugs 6 and 7, the open limit, one wrong check |
| 002115e | 50,000 in 285 s of 32 cores: 11.0M requests, 1.47M faults, 512,000 elections | 123 failures. The 16 that were listed pass after the fix for bug 8; the others were not read |
| bf628cc | 4,000, in batches of 1,000 | No violation. The open limit occurred 3 times, twice in one batch, which exceeds the bound of 1 for a batch of that size |
| 0b38411 | 100,000 in 873 s of 22 shared cores | 5 failures, with the strict check of false shortfalls |

Three of the five were traced, and none is fixed:

- Seeds 10609 and 24879 (P2) have ten or more guard faults within 3 s. In 10609 the last outage lasts 0.8 s, under the
  1 s gap that starts a grace period. A lower threshold would let frequent elections keep a dead worker alive. Seeds 50714
  and 54174 also report a false shortfall, and were not traced.
- In seed 28148 (P4) a worker is cut off inbound for 4.5 s. Its heartbeats still arrive, so it stays live, but no Stop
  reaches it. A heartbeat could carry the lease clock of the last answer that the worker received, and renew nothing when
  that is old. Over real TCP the missing acknowledgements should stall the sender too; that was not tested.

## Known gap, from reading

- A floor that moves between shards at full capacity waits for the donor's acknowledgement or its 2 s lease. If the donor
  has no majority, the recipient's new floor can begin up to 1.3 s before its reservation.
