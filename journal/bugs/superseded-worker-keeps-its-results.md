# A superseded worker's results are reported as expired while it runs

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** A worker that was not stopping was paused until a replacement with the same name and `--data-dir` had the name. 30 s after it resumed, 10 of 10 of its billed results got `result_expired`. It showed in 2 of 2 runs, and not in a control that stopped the superseded process.
- **Cause.** `loadResultsAfterTakeover` does not save at `LeaseNameInUse`, so the replacement has no file to load.
- **Fix.** At `LeaseNameInUse`, a process that sees [the lock](results-saved-after-takeover.md) of another in its directory moves its results and its cache to files, and releases its own lock. Whichever process has the name loads them, so it gets them back if it is next.
- **Cost.** A process that starts beside a running one loads the saved results and writes them back. A superseded process handles no frame during that write.
- **Test.** `TestReplacementLoadsTheResultsOfARunningSupersededProcess`, `TestSupersededProcessThatRegainsTheNameReloadsItsResults`. On real processes, 10 of 10 results are delivered.
