# Late answers multiplied a worker's heartbeats

- **Found by:** `benchmarks/heartbeats` with 20,000 workers (`../worker-search.md`), and a review (by a model) of the code.
- **Symptom:** With an answer each second, a worker sent 948 heartbeats in 20 s instead of 100, so an overload of the guards sustained itself. The earlier test had not counted the resends.
- **Cause:** Every guard that a search had reached got each heartbeat, and each newly reached guard caused a resend to most others.
- **Fix:** A resend goes only to the guard that it is for. Heartbeats beyond the regular one come from a bucket of 32, to which each regular one adds a half. When that is empty, the guards take turns.
  So a single fault is searched as widely as before, and a lasting overload raises the rate by half.
- **Not built:** a limit only after searches that the same guard ended. Under overload any guard answers first, and answers come in bursts.
- **Cost:** A worker whose bucket is empty needs 1.6 s to try 12 guards. In the simulation's `-stress`, 3 of 1,500 seeds had a false shortfall both before and after.
- **Tests:** `TestLateAnswersCauseFewHeartbeats`, `TestLongOutageStillTriesEveryConnectionInTurn`.
