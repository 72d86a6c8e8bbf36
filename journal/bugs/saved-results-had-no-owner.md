# Saved results had no owner

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** Two workers with one `--data-dir` lost 20 of 20 billed results in a graceful restart. A worker that moved to another cluster with its directory answered
  10 of 12 retries there with the responses of the first cluster's tenant.
- **Cause.** The files had fixed names. Each worker overwrote them, and any worker loaded and removed them. Ticket IDs repeat across clusters.
- **Fix.** The names end with a hash of the cluster ID and the worker's name. The content is unchanged. A lock on the directory would have stopped installations that share one.
- **Test.** `TestSavedResultsAreLoadedOnlyByTheSameClusterAndName`, `TestResultFileWithoutAnOwnerIsLoaded`.
- **Cost.** The files of a name that never returns stay until the operator deletes them. A file of 0.3.0 does not say whose it is, so the first worker to start still loads it.
