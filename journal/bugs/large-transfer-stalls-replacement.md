# A large transfer of results stalls the replacement

- **Found by** an independent tester (a model) of results and reports.
- **Symptom.** A superseded process with 1 GB of unfetched results resumed. About 30 of 1,101 in-floor requests on its replacement were late, with latencies up to 0.8 s. Once the replacement lost its lease.
- **Cause.** The load copied all results in one hold of the agent's mutex. With only that fixed, one of two runs still had 14 late requests, during the write: probably its one large `fsync` delayed the guard, which shared the disk.
- **Fix.** The load takes the mutex for each result, and a result file is synced after every 16 MiB.
- **Cost.** 64 more `fsync` calls for each GiB that is saved.
- **Test.** `TestLargeLoadReleasesTheAgentsMutex`, `TestLargeResultFileIsSyncedInParts`. On real processes, four runs had no late request, with maximum latencies of 0.08 to 0.21 s against a deadline of 0.3 s.
