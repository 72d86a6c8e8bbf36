# Results that a worker saved after the takeover were lost

- **Found by:** an independent tester (a model) of workers, on real processes.
- **Symptom:** a draining process was paused for 2.5 s while its successor ran. 10 of 10 billed results stayed `result_expired`, with their file on disk.
- **Cause:** its lease expired, so the successor's only load preceded the save.
- **Fix:** a process that has the name checks for its two files every 100 ms, until it is about to save its own. It removes only a file that it has read.
- **Cost:** 20 `stat` calls a second, on their own goroutine. After a read error, the files stay until the next start.
- **Open:** between the takeover and the save, a lookup still gets a false `result_expired`. The successor would have to know that its predecessor is alive, for example from a file lock, and answer "unavailable". That was not attempted, for lack of time.
- **Tests:** `TestResultsThatAreSavedAfterTheTakeoverAreLoaded`; `TestUnsavedResultOfAPausedPredecessorIsNotExpired`, expected to fail.
