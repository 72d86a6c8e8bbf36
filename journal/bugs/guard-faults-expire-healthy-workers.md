# Repeated guard faults can expire healthy workers

- **Found by:** a review (by a model) of `../simulation.md`, bug 10, and then the simulation's `-stress`: 1 of 5,000 seeds. It was not shown on processes.
- **Symptom:** In seed 2827, the only guard stops three times in 2 s, and is then cut off from the workers. It expires two of three healthy workers, and reports a shortfall.
- **Cause:** Silence accumulates across leaderships. Those workers sent no heartbeat in a leadership of 0.7 s, although no partition affected them; why they had not reconnected was not traced.
  The partition added 0.7 s. No gap in the log reached the 1 s after which workers get time to reconnect.
- **Fix:** None was attempted here. `../simulation.md` records the earlier attempts: a longer grace would keep a dead worker for over 2 s.
- **Cost:** None.
- **Test:** `TestRepeatedGuardFaultsExpireNoHealthyWorker` is expected to fail. The failing seeds change with the simulated traffic: a later run failed 2 of 9,000, and both were traced.
  In one, the only guard that the worker reached for most of its lease could not forward to the leader. In the other, all six guards restarted twice in 1 s, and the two that the worker then reached gave it no answer;
  its heartbeat reached the leader 4 ms after the expiry. In both, the leader had heard nothing for a whole lease, as from a dead worker.

## Closed as a limit

In every traced failure, no leader had heard the worker for a whole lease. The leaders' input then equals that for a dead worker, which must expire within 2 s across any number of elections, so no rule in the
leader can separate them. Three changes were considered, and none was built: a lease clock that stops at each election breaks that bound; heartbeats to all guards multiply their traffic by the count of guards; and a probe
from the leader shortens the search for a route, but fails under the same faults. The last two would lower the rate, not remove the case.
`TestRepeatedGuardFaultsExpireOnlyAWorkerThatIsUnheardForALease` replaces the search through 10,000 seeds. Under seeded elections it requires that 0.8 s of silence never expires a worker, that 2 s always does, and that
the next heartbeat restores it.

A later `-stress` run failed 1 of 1,500 seeds (2602). The only guard paused, lost power twice, and was then cut off. Two workers kept a half-open connection until their 700 ms timeout, and
no heartbeat of theirs arrived for 1.5 s. A shorter timeout would probably lower the rate, at the price of more handshakes in each outage.
With that timeout at 450 ms, seed 2602 passes, but the same 1,500 seeds (2000 to 3499) still have one failure, seed 2985, which was not traced. So the timeout is unchanged.

## Listed again

A false shortfall breaks P2 whatever its cause, so it is a known issue again. `TestRepeatedGuardFaultsCauseNoFalseShortfall` searches the seeds. Of those from 2000 to 3499, three failed both before and after
the [bound on a search's heartbeats](late-answers-multiply-heartbeats.md); they were different ones, and were not traced.

## Three seeds traced

Seeds 2205, 2769 and 3264 failed, of those from 2000 to 3499. None showed the limit above: each worker had a route that it did not use.

- **Stale advice (2205, 2769).** The worker's guard lost the control leader, and still told the worker to stay. A guard noticed an answer only at its next summary, and gave the advice of its previous one. With few workers, each is a heartbeat later, so
  the advice lasted 400 ms too long, and a worker follows it for 450 ms. A guard that had no other heartbeat waiting now keeps the time of the answer, and compares it at each ping. A busy guard is unchanged, so that an overload causes no more searches.
  `TestOnlyWorkerIsNotToldToStayAfterItsGuardHasLostTheLeader` failed before.
- **An error of the simulation (3264).** A handshake with a paused guard waited for 5 s although that machine had restarted. The real socket has keepalives from its start, and the simulated one now has them too.

| Cumulative, seeds 2000 to 3499 | Failed |
|---|---|
| Before | 3 |
| Those two changes | 3 others: 2140, 2309, 3230 |
| An election extends an idle guard's last answer only once | The same 3 |
| A guard also counts as idle while earlier summaries are lost | 0 |

The two of those that were traced had stale advice again, because a summary that an election had lost kept the guard from counting as idle. Three against none is weak evidence, and the limit above remains, so the known issue stays.

**Under overload no gain or loss is shown.** `benchmarks/heartbeats` ran 5 guards and 800 workers on 3 busy cores, with the first two changes, [padded heartbeats](link-that-drops-large-packets.md) and [the search past stalled handshakes](changing-route-expires-workers.md).
Of the runs that were steady before the pause, the old build stayed saturated after it in 4 of 6, and the new one in 6 of 6. The new one did so too without the padding (1 of 1), and without the change of the search (2 of 2).
With a start over 8 s, each build was mostly saturated before the pause; with one over 25 s, one run of the new build was. The guards' steady load was 0.63 to 1.02 cores before, and 0.73 to 0.91 after.
