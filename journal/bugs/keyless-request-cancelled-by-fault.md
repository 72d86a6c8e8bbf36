# A gateway's fault was reported as the client's cancellation

- **Found by:** an independent tester (a model) of request histories.
- **Symptom:** After 2 s of resets between a gateway and the cluster, 8 of 8 keyless streams ended with `cancelled`.
- **Cause:** The worker turned `StopOrphan` into a cancellation. So did a gateway that gave up a request or evicted its client.
- **Fix:** All three fail with `gateway_lost`, unbilled.
- **Test:** `TestKeylessOrphanFailsWithGatewayLost`, `TestTicketThatItsGatewayGivesUpIsNotCancelled`.
- **Cost:** Reports count these tickets as failed.
