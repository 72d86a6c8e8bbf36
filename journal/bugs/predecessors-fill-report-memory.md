# Many worker restarts multiply the memory of `usage` and `report`

- **Found by** an independent tester (a model) of results and reports.
- **Symptom.** After about 190 restarts of 500 workers, both commands needed 840 to 945 MiB. They needed 213 to 236 MiB before [predecessors stayed for a day](registrations-in-a-long-outage.md).
- **Cause.** Each logged worker repeats its list of predecessors, and the audit code kept every change in memory.
- **Fix.** `decodeChanges` drops the lists, which no audit command reads.
- **Cost.** None. The control log still repeats the lists on disk, at up to 12 KiB for each logged worker.
- **Test.** `TestControlHistoryRetainsNoPredecessors`. On real processes, the commands now need 311 to 323 MiB. The guard reached 490 MiB in that run.
