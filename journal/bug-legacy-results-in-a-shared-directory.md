# Another worker of a shared directory takes the results of 0.3.0

- **Found by** an independent tester (a model) of billing.
- **Symptom.** After an upgrade, a worker of another name started first on the same `--data-dir`. 5 of 5 billed results were `result_expired`.
- **Cause.** The file of 0.3.0 names no owner, and `loadResults` removes it once any worker has loaded it.
- **Open.** No fix was tried, for lack of time.
- **Test.** `TestLegacyResultsSurviveTheStartOfAnotherWorker`, expected to fail.
