# A scale-down while no gateway runs leaves results on the worker's disk

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** A drained worker got SIGTERM during a restart of the only gateway. It exited after 3 s, and 10 of 10 billed results were `result_unavailable`.
- **Cause.** The worker takes that for a full stop (`full-stop-with-drained-worker.md`).
- **Fix for a restart.** The worker assumes a full stop only 30 s after the guards last saw a gateway. One that returns by then makes it a scale-down.
- **Cost.** A full stop takes up to 30 s longer if a drained worker has an unfetched result.
- **Open for a longer absence.** Both begin with the same events: a drain, the stop of all gateways, and SIGTERM. In a full stop the operator then waits for the worker before any gateway starts, and here the worker
  would have to wait for a gateway. So any wait is downtime in each such upgrade, and fails for a longer absence. The same holds for the 10 minutes for which a worker waits through outages that begin later.
  A fix needs the operator to state which it is, or another node to store the results. Neither was built. Starting the worker again within `request_id_retention` delivers them.
- **Test.** `TestDrainedWorkerWaitsThroughARestartOfAllGateways`. `TestDrainedWorkerWaitsThroughALongOutageOfAllGateways` is expected to fail.
