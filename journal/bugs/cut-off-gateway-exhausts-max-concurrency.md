# A gateway that reached no worker used up a contract's `max_concurrency`

- **Found by:** an independent tester (a model) of the core.
- **Symptom:** Requests on the healthy gateways were refused, with 1.2 open requests of their own under a limit of 9.
- **Cause:** The tickets of such a gateway are deferred for 3 s, and count as open.
- **Fix:** They fail at once, unstarted, while over half of the limit is in use. 240 of 240 requests on the other gateways are now assured.
- **Cost:** Such a contract's tickets no longer outlast a short partition. Their request IDs are free for a retry.
- **Test:** `TestCutOffGatewayDoesNotExhaustMaxConcurrency`.
