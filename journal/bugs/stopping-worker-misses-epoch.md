# A stopping worker missed a new epoch, and deleted its billed results

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** A drained worker waited for its results to be fetched. After a restore, all 20 answered `result_unavailable` until they expired.
- **Cause.** The worker watched for the end of its epoch only before SIGTERM, and then refused the restarted gateways.
- **Fix.** The end of the epoch interrupts the shutdown. The worker saves its results. If it is drained, it restarts itself and resumes the shutdown,
  without accepting jobs, even if the restore has lost the drain. It remembers the drain, because restored guards can grant a lease
  before they raise the epoch.
- **Test.** `TestStoppingWorkerServesItsResultsInANewEpoch`, `TestStoppingWorkerRestartsAlthoughARestoredLeaseLacksItsDrain`.
- **Cost.** None known.
