# A scale-down while no gateway runs leaves results on the worker's disk

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** A drained worker got SIGTERM during a restart of the only gateway. It exited after 3 s, and 10 of 10 billed results were `result_unavailable`.
- **Cause.** The worker takes that for a full stop (`bug-full-stop-with-drained-worker.md`).
- **Open.** Both begin with the same events: a drain, the stop of all gateways, and SIGTERM. In a full stop the operator then waits for the worker before any gateway starts, and here the worker
  would have to wait for a gateway. Any wait delays each such upgrade by its whole length, and fails for a longer restart. A fix needs the operator to state which it is, or another node
  to take the results. Neither was built. Starting the worker again within the retention delivers them.
- **Test.** `TestDrainedWorkerWaitsThroughARestartOfAllGateways`, expected to fail.
