# Two maintenance procedures lose unfetched results

Both were found by an independent tester (a model) of the operator's tools. Both are open, and no fix has been tried yet.

## A full stop with a drained worker

- **Symptom.** The gateways were stopped first, as the upgrade says. A drained worker with `--data-dir` then waited for its whole `--result-retention`, and 20 of 20 billed results expired. Release 1f7e783 exited in 2 s and delivered them afterwards.
- **Cause.** A drained worker assumes that no process follows it, so that a scale-down loses nothing. It cannot tell stopped gateways from unreachable ones, or from ones that have not dialed it.
- **To try.** The guards know whether any gateway is live, and a lease could say so.
- **Test.** `TestDrainedWorkerLeavesItsResultsToItsNextProcessInAFullStop`, which is expected to fail.

## A new epoch without `--data-dir`

- **Symptom.** After a move of all guard directories, which loses no bill, 20 of 20 results on a worker without `--data-dir` were `result_expired`. Release 1f7e783 does the same.
- **Cause.** The worker restarts itself for the new epoch, and only that directory carries results to the next process.
- **To try.** Pass them in an inherited file descriptor.
- **Test.** `TestUnfetchedResultOutlivesANewEpochWithoutADataDirectory`, which is expected to fail.
