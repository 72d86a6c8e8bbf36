# Restarts at new addresses keep expired results unavailable

- **Found by** an independent tester (a model) of results and reports.
- **Symptom.** Results that had expired were `result_unavailable` again after each graceful restart at a new address, without end.
- **Cause.** [Each change of address](bug-replacement-at-another-address-expires-results.md) renewed the wait for all earlier registrations.
- **Fix.** Only the replacement of a process that was not stopping does so, because that process can take the name back. Otherwise each registration keeps its own expiry.
- **Cost.** A registration's expired results are still unavailable once, for `--result-retention` and 10 s after its own replacement.
- **Test.** `TestGracefulRestartRenewsNoWaitForEarlierRegistrations`.
- **Open.** The catalog does not record outages, which extend the retention. If a stopping process holds such a result of an earlier registration, a replacement with another directory and address calls it expired.
  The renewed wait delayed that answer by one retention. Workers would have to report their oldest result; that was not built. `TestStoppingRemoteWorkerMayHaveResultsThatAnOutageRetained` is expected to fail.
