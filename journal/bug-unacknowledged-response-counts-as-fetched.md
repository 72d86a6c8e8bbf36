# A response that never left the gateway's machine counted as fetched

- **Found by:** an independent tester (a model) of clients and connectors.
- **Symptom:** Packets to a waiting client were dropped, and the worker was restarted gracefully. The client's retry got a billed 410 `result_expired`.
- **Cause:** The gateway released a result once its own kernel had accepted the response. The worker then kept it only in the cache for retries, which a stop does not save.
- **Fix:** The gateway waits until the client's TCP has acknowledged the last byte. If the connection is closed before that, the worker keeps the result. The retry then got its response.
  A reset still releases it, as the client's own absence: a client that reads its response and then resets need not have acknowledged it.
- **Cost:** One or more system calls for each response, and the worker holds each result for a round trip, a delayed acknowledgement and up to 25 ms more. The CPU time was not measured.
- **Test:** `TestWriteIsCompleteOnlyOnceTheClientHasAcknowledgedIt`.
- **A changed test:** `TestResultThatWaitsInAGatewayIsNotReleased` fetched its result every 20 ms until it was gone. Each fetch now keeps the result for longer than that, so it sends 20 other requests between two fetches. Its assertions are the same.
