# Restarts at new addresses keep expired results unavailable

- **Found by** an independent tester (a model) of results and reports.
- **Symptom.** Results that had expired were `result_unavailable` again after each graceful restart at a new address, without end.
- **Cause.** [Each change of address](replacement-at-another-address-expires-results.md) renewed the wait for all earlier registrations.
- **Fix.** Open; an attempt was undone. It renewed the wait only if the replaced process was not stopping. But the catalog does not record outages, which extend the retention,
  so a result that a stopping process still had could be called expired. That false final answer is worse than a needless retry.
- **Test.** `TestGracefulRestartRenewsNoWaitForEarlierRegistrations` is expected to fail. `TestStoppingRemoteWorkerMayHaveResultsThatAnOutageRetained` fails with the attempt.
