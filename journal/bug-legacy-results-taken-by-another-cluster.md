# Legacy results taken by another cluster

- **Found by:** a developer (a model), by reading the code; not shown on real processes.
- **Symptom:** If clusters share a worker's `--data-dir`, the one whose worker starts first takes the results that 0.3.0 saved, and their owner loses them.
- **Cause:** The file names no cluster, and `markLegacyResultsLoaded` moves it to the directory of the first worker's cluster.
- **Fix:** open. None was attempted, for lack of time.
- **Test:** `TestLegacyResultsSurviveTheStartOfAnotherClustersWorker`, expected to fail.
