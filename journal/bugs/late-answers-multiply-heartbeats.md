# Late answers multiply a worker's heartbeats (open)

- **Found by:** `benchmarks/heartbeats` with 20,000 workers (`../worker-search.md`), and a review (by a model) of the code.
- **Symptom:** With an answer each second, a worker sent 948 heartbeats in 20 s instead of 100, which was taken for the reason that an overload of the guards sustains itself. The earlier test had not counted the resends.
- **Cause:** Every guard that a search had reached got each heartbeat, and each newly reached guard caused a resend to most others.
- **Attempt, since undone** (`experiments/bounded-search-heartbeats.patch`)**:** A resend goes only to the guard that it is for. Heartbeats beyond the regular one come from a bucket of 32, to which each regular one adds a half. When that is empty, the guards take turns.
  So a single fault is searched as widely as before, and a lasting overload raises the rate by half.
- **Not built:** a limit only after searches that the same guard ended. Under overload any guard answers first, and answers come in bursts.
- **Cost:** A worker whose bucket is empty needs 1.6 s to try 12 guards. In the simulation's `-stress`, 3 of 1,500 seeds had a false shortfall both before and after.
- **Test:** `TestLateAnswersCauseFewHeartbeats` is expected to fail. It passes with the patch.

## The overload still sustains itself

`benchmarks/heartbeats/run.sh 8 1 WORKERS`, with 8 guards and the emulators on 3 cores of a busy machine, alternated. A cell has each run's answers a second from 8 to 13 s after the pause began. A star marks a run that was saturated before the pause.

| Workers | Due | Before | After |
|---|---|---|---|
| 2,400 | 12,000 | 2,999\*, 2,305\*, 131\* | 1,303, 591\*, 1,248\* |
| 1,600 | 8,000 | 1,670\*, 6,400 | 3,267, 1,022\* |

**No gain is shown on processes.** The only run that lost no lease had the old code, and also the lowest load before the pause: 1.06 cores for the guards, against 1.39 and 1.45 in the other two that were not yet saturated.
So the count of heartbeats was not the only cause. The saturated runs made hundreds of handshakes every few seconds, and the control leader still processes heartbeats that are too old to renew a lease. Neither was profiled.
Nothing was run with 20,000 workers. `TestBusyGuardsRecoverFromAPauseOfTheControlGroup` is expected to fail.

## Why it was undone

An independent tester (a model) let 6 workers reach exactly one of 7 guards, and changed that guard every 1.1 s or every 4.4 s. With the bound, 5 of 6 runs had a false shortfall (P2); before it, 0 of 3.
The suspected cause was the cost above: repeated searches empty the bucket, and the guards' turns then take longer than a lease. The bound had shown no gain on processes, so it was undone.

**That did not end the false shortfalls**, and the code before the bound has them too (`changing-route-expires-workers.md`). Whether the bound made them more frequent is not established.
