# A full stop lost the results of a drained worker

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** The gateways were stopped first, as the upgrade says. A drained worker with `--data-dir` then waited for its whole `--result-retention`, and 20 of 20 billed results expired. Release 1f7e783 exited in 2 s and delivered them afterwards.
- **Cause.** A drained worker assumes that no process follows it, so that a scale-down loses nothing. It could not tell stopped gateways from ones that have not dialed it.
- **Fix.** `Leases.HasGateway` says whether a gateway is connected to the control leader or to the worker's guard. If no lease has said so since the worker saved its results,
  and leases have arrived for 2 s, it exits and keeps the file. Silent guards prove nothing, and gateways that leave later do not end the wait, so a gateway's restart does not cut a scale-down short.
- **Test.** `TestDrainedWorkerLeavesItsResultsToItsNextProcessInAFullStop`, `TestFullStopKeepsTheResultsOfADrainedWorker`, `TestDrainedWorkerWaitsThroughAnOutageDuringAScaleDown`, `TestDrainedWorkerWaitsForGatewaysThatHaveNotDialedIt`.
- **Cost.** One byte in each answer to heartbeats. A scale-down that begins while every gateway is down for over 30 s looks like a full stop, and leaves the results on the worker's disk.
