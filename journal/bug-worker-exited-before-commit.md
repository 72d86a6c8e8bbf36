# A stopping worker exited before its completions committed

- **Found by** an independent tester (a model) of billing.
- **Symptom.** A worker with `--data-dir` got SIGTERM as the gateway was cut off from the guards for 6 s. 5 of 5 streams had all content, and then failed as `worker_lost`, unbilled.
- **Cause.** The worker exited about 600 ms after its last job. The leader asks it for an outcome only once the gateway's session has expired, after 1 s.
- **Fix.** While it has an unfetched result, it stays until 2.5 s after its last completion, within `--shutdown-timeout`.
- **Test.** `TestStoppingWorkerOutlastsTheSessionOfACompletion`.
- **Cost.** Such a stop takes up to 2 s longer.
- **Open.** The worker does not learn of the commit, so it still exits first if no leader can ask in that time. Waiting through an outage was not tried.
  `TestStoppingWorkerWaitsForACommitThroughAGuardOutage`, expected to fail, shows the exit; the failed ticket was not reproduced on real processes for that case.
