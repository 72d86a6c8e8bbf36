# The whole-cluster simulation

## Problem

Each state machine had its own tests, but the promises depend on how they interact across failures. Real-process fault
tests cover a few dozen schedules an hour and cannot repeat one.

## Design

| Option | Result |
|---|---|
| Run the real processes under a virtual clock | Not built. It would cover the drivers too, but goroutine order is not seedable, so a failure could not be replayed. |
| Replace Raft with an ideal log | Not built. The Raft core is about 60% of a seed's processor time, but failover timing is what P1 depends on. |
| The production state machines and encodings, with drivers written again | Chosen. About 0.14 s of one core for 11.6 simulated seconds, on a shared machine. Routing, pacing and the worker's choice of a guard were at first written twice; see below. |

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
| 87a2bc3 | Part of 15,000 | 16 failures, all bug 14 |
| Before 3bf634a | 4,000 | 1 failure: bug 15 |
| 7d6e29a | 15,000 | 3 failures: two of bug 14, and seed 306339 (bug 10) |
| 1b53e2c | 25,000 | 1 failure: seed 417704, a wrong check |
| 977b56b | 30,000 in 505 s of 9 shared cores | No failure |
| c79efeb | 22,000 | 1 failure: bug 17 |
| 891a176 | 15,000 | No failure |
| 963f09e | 100,000 in 814 s of 21 cores | 1 failure, seed 72583 (P3): a worker that could not receive still counted 2.02 s after an election, because it repeated one send time. Fixed in 4c6852a |
| 4c6852a | 100,000 in 659 s of about 22 cores | No failure |
| 9841f01 | 100,000 in 830 s of 25 cores | 2 failures, seeds 76467 and 95150: an in-floor request was preempted while cluster time caught up by 25%. The gateway's estimate was about 30 ms behind, so the request seemed to reach the guard after its deadline of 37.5 ms, and ran as borrowed. The first guesses, slot debt and the cost model, were wrong. Fixed in 6efb84f by a least age of 100 ms; the lag itself remains |
| eb3d038 | 100,000 in 965 s of 18 cores | No failure |

Three of the five at 0b38411 were traced at the time (bugs 10 and 11 below):

- Seeds 10609 and 24879 (P2) have ten or more guard faults within 3 s. In 10609 the last outage lasts 0.8 s, under the
  1 s gap that starts a grace period. A lower threshold would let frequent elections keep a dead worker alive. Seeds 50714
  and 54174 also report a false shortfall, and were not traced.
- In seed 28148 (P4) a worker is cut off inbound for 4.5 s. Its heartbeats still arrive, so it stays live, but no Stop
  reaches it. A heartbeat could carry the lease clock of the last answer that the worker received, and renew nothing when
  that is old. Over real TCP the missing acknowledgements should stall the sender too; that was not tested.

## Sharing the drivers' logic

The second copy had drifted: it never returned a shard to its preferred leader, and counted entries in flight where the product counts
steps. Both now call `routing.Router`, `routing.HandoverPolicy`, `routing.CatalogHistory`, `control.Sequencer`, `shard.Pipeline`,
`clock.GuardClock` and `guardlink.Selector`. The handover policy in the simulation then led to bug 15. Timers, peer pings and the
connections that carry Stops are still written twice.

A profile of 400 seeds (0.10 s each) has no cheap gain: 63% is the Raft core and library, and no function has more than 3% of its own.

## Bug 10: false shortfalls, again

One failure in 25,000 seeds is too rare to compare designs on. A temporary variant ran only guard outages, one fault every 200 ms
for 60 s, with floors equal to capacity and no load. It is called the stress below.

The guess in the section above, that `outageGap` was the cause, was wrong. In the traces of seeds 50714 and 54174 a leader was reachable
for most of the lease, but the worker was elsewhere: it dialed one guard every 250 ms to 1 s, and closed the oldest of three connections.

| Worker | Check | False shortfalls in stress seeds |
|---|---|---|
| One guard at a time | Original | 24 of 1,000 |
| One guard at a time | With cut-off workers | 22 of 1,000 |
| Every guard, one dial each 80 ms; the oldest connection replaced each second | Original | 4 of 2,000 |
| The same | With cut-off workers | 2 of 3,000 |
| Connections replaced only when pings go unanswered | With cut-off workers | 1 of 3,000 |
| That, with resends and 400 ms before the first dial while pings are answered | With cut-off workers | 4 of 3,000 |
| That, and a new leader listens for 0.3 s after a gap of 0.5 s (chosen) | With cut-off workers | 3 of 3,000 |

The differences between the last four rows are within chance. The resends are for failovers under load: with 2,000 worker processes, each
control election had caused 2,300 handshakes in the second in which the new leaders were busiest. The last row is for seed 306339, in which
a leader expired a connected worker in its first step. It applies only to a new leader, or slow commits would keep a dead worker for good.
A full grace after short gaps was not built: one election of 350 ms would have kept a dead worker for over 3 s.

The check was wrong in one respect. Partitions of single guards from the workers can overlap, so that a worker reaches no running guard
for a whole lease. It must then expire, but the check took it for healthy. It now counts a worker as cut off after 0.8 s without any
route to a control leader. The remaining failures that were traced had about 0.7 s without a route, and elections that added up to 0.2 s each
to the lease clock. No rule can tell those from a dead worker within 2 s; the threshold was not lowered to hide them.

### The rest of bug 10

"No rule can tell those from a dead worker" was wrong. The stress is now the flag `-stress`, and failed 2 of 4,000 seeds. In both, the worker had a route to the leader throughout. Three delays added up to its lease:

1. A new leader knew only the last logged round, so up to 300 ms of heartbeats that its predecessor had received counted as silence.
2. A deposed leader kept answering for 300 ms after its last commit.
3. The worker then waited 200 ms for its next heartbeat, and 400 ms more because that guard still returned pongs.

Two failures in 4,000 cannot rank designs, so these runs used a lease of 950 instead of 1,300 ms.

| Change, each added to the previous | Failures in 600 seeds |
|---|---|
| None | 22 |
| Answers stop after 150 ms, and the worker dials after 300 ms | 8 |
| **Every change renews, instead of one in each round; a new leader logs the unheard workers 300 ms after the last renewal** | 2 |
| The same after 400 ms, to log fewer of them (dropped) | 9 |

With the real lease, 6,000 seeds pass, with the checker unchanged. That does not prove the rate to be zero. A longer lease was no option: a dead worker must expire within 2 s across an election. The tests are
`TestElectionShortensNoLease` and `TestLeaderWithAnOverdueCommitAnswersNoHeartbeat`.

## Bugs 11 to 17

| | Found by | Bug | Fix | Test |
|---|---|---|---|---|
| 11 | Seed 28148 | **A worker that could not receive kept its lease (P4).** | Its heartbeats' send time stops 200 ms after the last answer, so the rules for delayed heartbeats expire it. A new field for the last answer was not needed. The check of 2 s now covers inbound partitions | `TestWorkerThatReceivesNoAnswersExpires` |
| 12 | 2 of 2,000 stress seeds | **A group without a leader for good.** A wiped replica recovered through the leader, but a follower held a higher sequence from an earlier recovery. Followers never spoke to each other, so that surfaced in the next election, and the replica began another recovery with no leader to admit it | Followers exchange their status while there is a leader. That left 1 of 3,000, with the two cut off from each other, so a process that has recovered now only raises its sequence for such a record. That failed if it also restarted before they met; [fences now order the sequences](log-and-recovery.md#ordering-recoveries) | `TestRecoveredReplicaVotesDespiteAFollowersOlderRecord` |
| 13 | Reading; then 2 of 500 seeds with a new check | **A moved floor began before its reservation (P1).** | Lease limits; see below | `TestMovedFloorIsReservedBeforeItBegins` |
| 14 | Offering floors during clock steps again | **A step of cluster time failed fresh tickets.** A step of 1 s ended a `queue_timeout` of 1 s. With steps of 100 ms, gateways lagged by up to 350 ms, so requests looked late, lost their priority and were preempted | Catch up by 25%, in steps of 10 ms (25 ms still failed 2 of 15,000 seeds, with deadlines of 40 ms), and advance every clock to each catalog's time | `TestSteerMakesAStepOfSecondsInStages`, and 30% of the seeds |
| 15 | Seed 203802 | **Requests from an earlier term were admitted.** A deposed leader kept its input queue. When it led again 3 s later, tickets that nobody held took its slots for 1 s | The queue is emptied when the term changes | `TestNewTermDiscardsQueuedRequests` |
| 16 | 1 of 3,000 stress seeds | **Bug 13 again, with several changes in one second.** Holds have no window, so those of a later plan blocked the increase of an earlier one | A change waits while an increase is pending | `TestChangeWaitsForAPendingIncreaseButNotForAShortfall` |
| 17 | Seed 616258 | **A ticket closed 5.02 s after its gateway died (P4).** A delayed attempt of a failing gateway took it over. After that session expired, the ticket waited another 600 ms for a holder | The silence of an expired session counts toward that wait | `TestOldTicketOfAnExpiredSessionGetsNoSecondGrace` |

Commit 002115e had made the simulation wait for clock steps, and for at least 500 ms, before its last floors. That hid bug 14. Both waits
are gone.

One more check was wrong. In seed 417704 a last request was preempted without any fault: its tenant's recent requests had taken five times
its slot share, so it ran on a borrowed slot, as the scheduler intends. Such a tenant's preemption is now accepted. Of ten seeds that had
shown bug 14, eight still do with that change.

Steps of over a minute were still made at once. With real processes, one of 10 minutes failed 8 open tickets, and missed 3 floors in one of two runs. The limit is now 30 minutes,
and that scenario passes. The cost is up to 2 hours in which cluster time lags correct clocks; the gain, beside the promises, is that a wrong step moves it by a quarter of the
error's duration, not by its size. Never stepping was rejected: once cluster time lags by an hour, every correctly dated UUIDv7 is refused.

### Options for bug 13

A change must take effect within 2 s of its commit, and a silent donor holds its capacity for a lease of 2 s. One of them has to give.

| Option | Why not |
|---|---|
| Begin the plan after the lease, 2.4 to 3.4 s after the commit | Breaks the 2 s |
| Postpone the floor when the hold is still there | The window that `apply` reported would be wrong |
| A lease of 1.5 s | Every control outage would stop admission sooner |
| Pause the control log before the commit | Delays worker expiry and ages every catalog |
| Log a limit on the donors' leases first, and commit later (chosen) | `apply` takes 0.4 to 1.4 s longer for a move, and a donor's lease is 1.4 to 2 s meanwhile |

A limit is a `Hold` without a plans version, so the catalog's format is unchanged. With a limit for each shard the Promela model
had 37M states; with one for both it has 2.8M.
