# A new leader gave burst slots to long requests

- **Found by:** an independent tester (a model) of the core.
- **Symptom:** After a leader handover, three contracts with 12 s requests made 75 of 215 requests of another late.
- **Cause:** An untrained cost model gives no estimate, so each contract got `burst` slots beyond its share until those jobs ended.
- **Fix:** Those jobs are provisional, which alone left 49 late. An untrained leader also gives no allowance to a contract whose share is held by restored jobs that are older than the deadline, not counting the outage. Then 0 of 214 were late.
- **Open:** If the long requests begin while the model is untrained, as at a cluster's start, no job is old yet: 34 of 121 were late, within the first 5 s.
- **Tried:** Making those jobs preemptible after the nominal time, where the model has no spare slots for them. Over 20 simulated starts, the other contract's late requests fell only from 1,317 to 885 of 1,883.
  Covered bursts of 110 ms requests went from 1 to 78 late of 719, and those of 150 ms from 21 to 266, nearly all preempted, so it was undone. The slot must be taken back within a third of the deadline, and until two thirds a covered request looks the same as a long one.
- **Cost:** Until 16 completions, a burst of such a contract runs as `borrowed`.
- **Test:** `TestNewLeaderGivesNoBurstAllowanceBesideLongRunningJobs`. `TestSimultaneousStartOfLongRequestsDelaysNoContract` is expected to fail.
