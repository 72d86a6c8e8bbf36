# A new epoch lost the results of a worker without a data directory

- **Found by:** an independent tester (a model) of the operator's tools. Another saw the case with SIGTERM once.
- **Symptom:** After a move of all guard directories, which loses no bill, 20 of 20 results on a worker without `--data-dir` were `result_expired`. Release 1f7e783 does the same.
  SIGTERM during a drained worker's restart left its results on its disk.
- **Cause:** The worker replaced its process for the new epoch, and only that directory carried results across. The new process also did not know its drain before its first lease,
  and a lease that was not granted cleared the drain.
- **Fix:** A worker starts again within its process, and hands the results and the drain to the next run. Only a granted lease ends a drain.
  The first version then waited at SIGTERM for results that had been fetched, because the new epoch discarded the gateways' waiting Acks. A gateway now sends them when it loses its last guard.
- **Cost:** A worker whose executable was replaced keeps running the old one after a restore.
- **Test:** `TestUnfetchedResultOutlivesANewEpochWithoutADataDirectory`, `TestDrainOutlivesANewEpochUntilTheFirstLease`, `TestOnlyAGrantedLeaseEndsADrain`, `TestWaitingAcksAreSentWhenTheLastGuardDisconnects`, and on real processes `TestSignalAroundANewEpochLosesNoResult`.
