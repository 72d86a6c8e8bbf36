# A new leader gave burst slots to long requests

- **Found by:** an independent tester (a model) of the core.
- **Symptom:** After a leader handover, three contracts with 12 s requests made 75 of 215 requests of another late.
- **Cause:** An untrained cost model gives no estimate, so each contract got `burst` slots beyond its share until those jobs ended.
- **Fix:** Those jobs are provisional, which alone left 49 late. An untrained leader also gives no allowance to a contract whose share is held by restored jobs that are older than the deadline, not counting the outage. Then 0 of 214 were late.
- **Open:** If the long requests begin while the model is untrained, as at a cluster's start, no job is old yet: 34 of 121 were late, within the first 5 s. Withholding the allowance would make covered bursts preemptible after each election, so that was not tried.
- **Cost:** Until 16 completions, a burst of such a contract runs as `borrowed`.
- **Test:** `TestNewLeaderGivesNoBurstAllowanceBesideLongRunningJobs`. `TestSimultaneousStartOfLongRequestsDelaysNoContract` is expected to fail.
