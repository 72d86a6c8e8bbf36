# A stopping worker exited before its completions committed

- **Found by** an independent tester (a model) of billing.
- **Symptom.** A worker with `--data-dir` got SIGTERM as the gateway was cut off from the guards for 6 s. 5 of 5 streams had all content, and then failed as `worker_lost`, unbilled.
- **Cause.** The worker exited about 600 ms after its last job. The leader asks it for an outcome only once the gateway's session has expired, after 1 s.
- **First fix.** It stayed for 2.5 s after its last completion. That failed in an outage of the guards: if the gateway reached them 8 s after their return, 5 of 5 streams were again `worker_lost`.
- **Fix.** It stays until a gateway's `Ack.IsCommitted`, or until leases have shown every shard's leader for 2.5 s without a break, within `--shutdown-timeout`. It saves its results before a long wait,
  so that a SIGKILL loses none. The same run now bills 5 of 5.
- **Test.** `TestStoppingWorkerOutlastsTheSessionOfACompletion`, `TestStoppingWorkerWaitsForACommitThroughAGuardOutage`, `TestWorkerWithACommittedResultStopsAfterTheGuards`.
- **Cost.** One Ack for each asynchronous request. If all nodes are stopped at once under load, a worker waits for its `--shutdown-timeout`, as its gateway waits for the same tickets.
