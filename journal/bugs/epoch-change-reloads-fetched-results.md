# An epoch change reloads fetched results as unfetched

- **Found by** an independent tester (a model) of restores and worker restarts.
- **Symptom.** A drained worker was stopping when its next process started. After an epoch change it did not exit, although clients had fetched all 10 results.
- **Cause.** A drained process removed the files that it had loaded only at its exit. An epoch change left them, and the next epoch loaded them again.
- **Fix.** It also removes them after the successful save at the end of an epoch.
- **Cost.** None known.
- **Test.** `TestEpochChangeDoesNotReloadFetchedResults`.
