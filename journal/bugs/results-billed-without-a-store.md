# A worker without `--data-dir` bills results that it has not stored

- **Found by:** a review of the promises (by a model).
- **Symptom:** With default flags, a crash lost every unfetched asynchronous result. They were credited.
- **Cause:** `--data-dir` had no default.
- **Fix:** It defaults to the machine's state directory, like the watermarks. `--data-dir=` selects memory. A container may lose that directory at a restart, so a stopping worker still waits for the clients of results there.
- **Tried:** at first each process swept the directory at its start, which lists those of all others. Another developer (a model) found that 1,000 processes on 4 cores then did not register within 60 s. The first sweep there now waits 5 to 10 minutes.
- **Cost:** such a worker's asynchronous requests now pay for [a write](../result-log.md), and it does not start without a writable state directory.
- **Test:** `TestWorkerWithoutADataDirectoryKeepsItsResultsThroughACrashAndWaitsAtAStop`, `TestStartingWorkerDoesNotSweepTheDefaultDirectory`.
