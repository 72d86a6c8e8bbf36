# A gateway that reached no worker used up a contract's `max_concurrency`

- **Found by:** an independent tester (a model) of the core.
- **Symptom:** Requests on the healthy gateways were refused, with 1.2 open requests of their own under a limit of 9.
- **Cause:** The tickets of such a gateway are deferred for 3 s, and count as open.
- **Fix:** When a request on another gateway finds the limit reached, the oldest of them fails, unstarted. 240 of 240 requests on the other gateways are now assured.
- **Tried:** Failing them at once while over half of the limit was in use. A tester then saw timeouts after 21 to 220 ms, although a short partition would have served those requests.
- **Cost:** Such a ticket may not outlast a short partition. Its request ID is free for a retry.
- **Test:** `TestCutOffGatewayDoesNotExhaustMaxConcurrency`.
