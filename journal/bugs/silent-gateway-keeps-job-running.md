# A silent gateway kept its jobs running, and they were billed in full

- **Found by:** an independent tester (a model) of the core.
- **Symptom:** A client retried around a paused or partitioned gateway and then left its stream, which ran to its end. So did a keyless request whose
  gateway's machine died. Each was billed 1,500 tokens.
- **Cause:** The worker took every open connection for a gateway with a waiting client. Only TCP ended it: after minutes, or never.
- **Fix:** Each Stop that such a connection prevents makes the worker ping it. After 1.25 s without any frame a keyless job fails with `gateway_lost`, and
  after 3 s a shared one is cancelled. The scripts now end after 2.5 s and 3.2 s.
- **Cost:** Node protocol 6. A keyless request fails, unbilled, if its gateway is paused or cut off from both the guards and the worker for about 2.5 s.
- **Test:** `TestConditionalStopWaitsOnlyForAResponsiveGateway`, `TestKeylessOrphanOfASilentGatewayFails`,
  `TestPauseOfTheWorkerIsNoSilenceOfItsGateway`, `TestPingOfAWorkerIsAnswered`.
