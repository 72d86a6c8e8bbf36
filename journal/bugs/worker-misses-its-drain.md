# A worker that had not heard of its drain stranded its results

- **Found by** an independent tester (a model) of the core.
- **Symptom.** A worker was cut off from the guards for 4 s during `worker drain --wait` and SIGTERM. It exited, and its billed results got `result_unavailable`.
- **Cause.** It took its last lease, from before the drain, as proof that a next process would come.
- **Fix.** Once a gateway has confirmed that clients can fetch, a stopping worker with unfetched results waits for a lease that answers its withdrawal. That lease states the drain.
  A first version ended the wait at any gap in those confirmations, which an independent reviewer (a model) found.
- **Cost.** Such a partition delays the stop of an undrained worker, up to `--shutdown-timeout`.
- **Test.** `TestStoppingWorkerWaitsForItsDrainStateWhileClientsCanFetch`.
- **Open.** A worker that hears from no node sees the same as in a stop of the whole cluster, so it saves its results and exits. So it does while a shard is down.
  Waiting there would delay every such stop by 10 minutes, and was not built. `TestIsolatedWorkerWaitsForItsDrainState` is expected to fail.
