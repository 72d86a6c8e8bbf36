# A drained replacement exits without its predecessor's results

- **Found by** an independent tester (a model) of results and reports.
- **Symptom.** A worker was paused, replaced and drained. Both processes got SIGTERM, and the first resumed. Both exited, and 10 of 10 billed results stayed on disk.
- **Cause.** A stopping process loaded no file, and waited only for the results in its memory.
- **Fix.** A drained process that has the name waits while another holds a lock, and loads its files. It removes them only at its exit, so that they survive a SIGKILL, and skips the results that it already had.
- **Cost.** It waits up to `--shutdown-timeout` for a process that stays paused or is stopping too.
- **Test.** `TestDrainedReplacementServesTheResultsOfAPausedPredecessor`, `TestDrainedProcessDoesNotReloadItsFetchedResults`. On real processes, 10 of 10 results are delivered.
