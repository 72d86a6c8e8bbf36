# A drained worker waits for another worker's results of 0.3.0

- **Found by** a lead from an earlier review (by a model), and reproduced by a developer (a model) on real processes.
- **Symptom.** After an upgrade, a drained worker that had run no request stayed after SIGTERM, because another worker of its `--data-dir` had 5 unfetched results of 0.3.0. It still ran 30 s after clients had fetched them.
- **Cause.** [Each worker loads that file](legacy-results-in-a-shared-directory.md), and gateways kept the Acks of the idle owner for a next `Dispatch`.
- **Partial fix.** A worker with such results asks the gateways for their Acks every second.
- **Open.** It still waits for the unfetched ones, until their retention ends. Nothing is lost. The file names no owner, so the owner has the same inputs, and an earlier exit would strand the results of a drained owner. A query to the shards for a ticket's worker was not built: they find closed tickets by request ID, which the file lacks.
- **Test.** `TestWorkerWithLegacyResultsRequestsWaitingAcks`; `TestDrainedWorkerDoesNotWaitForAnotherWorkersLegacyResults`, an expected failure.
