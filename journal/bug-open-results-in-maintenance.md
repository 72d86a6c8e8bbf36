# A maintenance procedure loses unfetched results

Found by an independent tester (a model) of the operator's tools.

## A new epoch without `--data-dir`

- **Symptom.** After a move of all guard directories, which loses no bill, 20 of 20 results on a worker without `--data-dir` were `result_expired`. Release 1f7e783 does the same.
- **Cause.** The worker restarts itself for the new epoch, and only that directory carries results to the next process.
- **To try.** Pass them in an inherited file descriptor.
- **Test.** `TestUnfetchedResultOutlivesANewEpochWithoutADataDirectory`, which is expected to fail.
