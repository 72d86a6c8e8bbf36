# A drained worker waits for a healthy process that has other names (open)

- **Found by** an independent tester (a model) of restores and worker restarts.
- **Symptom.** A drained process with `--count 2` and no results got SIGTERM beside one with `--count 4`. It still ran after 45 s; before [the fix for paused predecessors](drained-processes-strand-transferred-results.md) it exited after 0.9 s. `--shutdown-timeout` bounds the wait.
- **Cause.** It waits while any other process of the worker holds a lock, because that process may be paused and have its results.
- **Why it is open.** No fix was built. A cap of a few seconds would strand billed results after a longer pause. A mark on the lock of a process that has a name is stale exactly when that process is paused, so it would have to list the names or expire.
- **Test.** `TestDrainedWorkerDoesNotWaitForAProcessWithOtherNames`, expected to fail.
