# A reset of a gateway's link lowered a stream's bill

- **Found by:** an independent tester (a model) of the clients' record.
- **Symptom:** The connection from a healthy gateway to a worker was down for 250 ms at the start of the timeout's margin. The bill had 1 of about 330 delivered tokens, and 324 of 340 with [periodic offsets](paused-gateway-underbills-a-stream.md).
- **Cause:** The worker asked only open sessions for their offsets. With none, the outcome did not wait for the repeated Dispatch, which has the offset.
- **Fix:** A closed session whose last frame is under 3 s old counts as a silent gateway, unless under 100 ms are left. The bill is now 337 of 337.
- **Rejected:** Ending the wait at the next Dispatch. The worker cannot tell whether that comes from the gateway that delivered the output.
- **Cost:** After such a reset, or a gateway's crash, the stream's outcome is up to 2 s later, and can [miss `request_timeout`](offset-wait-makes-a-stream-free.md) if the worker is delayed too.
- **Test:** `TestStreamIsBilledInFullAfterItsGatewayReconnects`, `TestStreamWhoseGatewayNeverReconnectsIsBilledBeforeItsTimeout`.
