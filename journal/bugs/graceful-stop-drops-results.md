# A graceful stop dropped billed results

- **Found by:** a review (by a model) of the journal and the docs.
- **Symptom:** Without `--data-dir`, results were dropped at `--shutdown-timeout`. With it, a scale-down saved them for a process that never came.
- **Cause:** The shutdown had one deadline for jobs and results, and assumed a restart.
- **Fix:** The timeout ends only jobs. A drained worker saves its results and serves them until they are fetched or expire. See also
  `undrained-worker-never-returns.md`.
- **Test:** `TestShutdownTimeoutDropsNoResult`, `TestDrainedWorkerStopsOnceResultsAreFetched`.
- **Cost:** A stop can take `--shutdown-timeout` plus `--result-retention`.
