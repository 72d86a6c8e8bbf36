# Results that a worker saved after the takeover were lost

- **Found by:** an independent tester (a model) of workers, on real processes.
- **Symptom:** a draining process was paused for 2.5 s while its successor ran. 10 of 10 billed results stayed `result_expired`, with their file on disk.
- **Cause:** its lease expired, so the successor's only load preceded the save.
- **Fix:** a process that has the name checks for its two files every 100 ms, until it is about to save its own. It removes only a file that it has read.
- **Second fix:** between the takeover and the save, a lookup still got a false `result_expired`. A process now holds a `flock` on a file of its own while it may have results, which survives a pause and not a crash. While another process has one, or a file is not loaded, a missing result of an earlier registration is `result_unavailable`. A load that fails is repeated after 10 s.
- **Cost:** the poll, on its own goroutine, and a flag in `Read`. While a predecessor stays paused, results of earlier registrations that did expire are `result_unavailable` too.
- **Tests:** `TestResultsThatAreSavedAfterTheTakeoverAreLoaded`, `TestUnsavedResultOfAPausedPredecessorIsNotExpired`, `TestStoppingProcessDoesNotExpireTheResultsOfAnUnloadedFile`, `TestLoadIsRepeatedAfterAnError`.
