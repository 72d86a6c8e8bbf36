# Legacy results taken by another cluster

- **Found by:** a developer (a model), by reading the code; later shown on real processes.
- **Symptom:** If clusters share a worker's `--data-dir`, the one whose worker starts first takes the results that 0.3.0 saved, and their owner loses them. That cluster also served them for its own tickets with the same IDs, to any tenant: 5 of 5.
- **Cause:** The file names no cluster, and `markLegacyResultsLoaded` moves it to the directory of the first worker's cluster.
- **Partial fix:** a `Read` carries the committed token counts, and a worker serves a result of 0.3.0 only if they and the tenant match. Another tenant now gets 0 of 5.
- **Failed attempt:** with that check, a build let the workers of all clusters load the file. The owner kept its results in the unit test. But on real processes, a second cluster with the same tenant ID and requests served 5 of 5 of them as its own, even when the owner had started first, which is safe today. It was undone.
- **Open:** the loss, and that wrong answer if the other cluster starts first. The file has no cluster, worker name or request ID, and a shard's table of request IDs has no durations, so equal tickets of two clusters look the same. The durations in the audit log could separate them, but workers cannot read that log, and it may be pruned. That was not built.
- **Tests:** `TestLegacyResultIsNotServedForAnotherTenantOrBill`; `TestLegacyResultsSurviveTheStartOfAnotherClustersWorker`, expected to fail.
