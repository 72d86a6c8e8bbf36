# A keyless request that completed just after its gateway's death was billed

- **Found by** an independent tester (a model) of the core.
- **Symptom.** A gateway was killed while 10 keyless requests had 0.6 s left. All were billed, although no client had an ID with which to fetch them.
- **Cause.** `StopOrphan` follows the expiry of the gateway's session. The worker applied it only to a running job, and answered with the completion otherwise.
- **Tried and undone.** The worker remembered the only connection of a keyless completion, and answered `gateway_lost` if that was closed or silent for 1.25 s.
  An independent tester (a model) of billing showed three worse bugs:
  - After one reset of that connection, 5 of 5 delivered streams on a live gateway failed, unbilled.
  - The answer took two more `Stop`s, so a stopping worker exited first: 1 to 3 of 14 delivered streams failed as `worker_lost`.
  - After a partition of 5 s, 8 of 8 waiting clients got 502, and their outputs kept a drained worker from exiting.
- **Open.** The worker cannot tell a dead gateway from one that has delivered the result and lost its connection.
- **Test.** `TestKeylessJobThatCompletesAfterItsGatewayDiedIsNotBilled`, expected to fail. For the regressions: `TestOrphanWhoseResultWasSentIsBilled`, `TestCompletionOfAnOrphanIsReportedWithoutAnotherStop`.
