# A superseded worker's results are reported as expired while it runs

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** A worker that was not stopping was paused until a replacement with the same name and `--data-dir` had the name. 30 s after it resumed, 10 of 10 of its billed results got `result_expired`. It showed in 2 of 2 runs, and not in a control that stopped the superseded process.
- **Cause.** `loadResultsAfterTakeover` does not save at `LeaseNameInUse`, so the replacement has no file to load.
- **Fix.** Open. No fix was attempted.
- **Test.** `TestReplacementLoadsTheResultsOfARunningSupersededProcess`, an expected failure. It checks the replacement's results, not a client's response.
