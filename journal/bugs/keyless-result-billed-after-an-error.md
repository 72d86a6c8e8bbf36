# A keyless client got an error, and stayed billed

- **Found by:** an independent tester (a model) of the core, from recorded histories.
- **Symptom:** A gateway was paused for 20 s with a `request_timeout` of 10 s. 8 of 8 connected clients got 503, and no credit.
- **Cause:** The gateway ended its holds before it had read their outcomes, and so reported nothing. The leader credited only while a gateway had no session; otherwise the bill stood by default.
- **Fix:** The burden is reversed: a keyless ticket never expires. From 10 s after its completion, the leader credits it as soon as its gateway echoes a barrier without listing it. That needs no new message, so it also covers gateways of 0.4.0.
  After a pause, holds get another 5 s, so these clients now get their responses. A stream whose client left with content keeps its hold through an outage, or the new rule would credit delivered output.
  Another tester showed that this missed a stream whose client had all its tokens and stayed. That one now waits for the guards too, and then gets its end.
- **Tried:** In design only: a report from each path that ends a request cannot cover an outcome that is logged after the request has ended. The barrier of keyed credits, one for each ticket, would let slow readers keep every dormant session awake.
- **Cost:** While a keyless client is over 10 s behind, each gateway with a session scans its requests of that shard once a second. A client that got an error has 10 s, not a retention, to fetch the result by `X-Request-Id`.
- **Test:** `TestKeylessResultIsCreditedUnlessItsGatewayIsDeliveringIt`, `TestHoldOutlivesAPauseBeyondTheRequestTimeout`, `TestDeliveredContentIsStatedAfterAnOutageBeyondTheRequestTimeout`, and `TestEveryCompletionEndsInOneJustifiedSettlement`, of which 4 of 17 seeds with this fault failed before.
