# Another worker of a shared directory takes the results of 0.3.0

- **Found by** an independent tester (a model) of billing.
- **Symptom.** After an upgrade, a worker of another name started first on the same `--data-dir`. 5 of 5 billed results were `result_expired`.
- **Cause.** The file of 0.3.0 names no owner, and `loadResults` removed it once any worker had loaded it.
- **Fix.** The first worker moves it to a subdirectory, from which each worker of the same cluster loads it once. A running worker removes that a day later.
- **Test.** `TestLegacyResultsSurviveTheStartOfAnotherWorker`, `TestLegacyResultFileIsRemovedAfterItsRetention`. After a real upgrade from 0.3.0, 5 of 5 are delivered.
- **Cost.** Those responses stay on disk for a day, and in each sharing worker's memory for one retention. Workers of another cluster than the first one's do not load them, because ticket IDs repeat there.
