# A response that never reached its client counts as fetched

- **Found by:** an independent tester (a model) of clients and connectors.
- **Symptom:** Packets to a waiting client were dropped, and the worker was restarted gracefully. The client's retry got a billed 410 `result_expired`. Release 1f7e783 does the same.
- **Cause:** The gateway releases a result once its own kernel has accepted the response. The worker then keeps it only in the cache for retries, which a stop does not save.
- **Tried, and undone:** The gateway waited until the client's TCP had acknowledged the last byte, which fixed the first case. A second independent tester (a model) showed that the loss remained behind nginx or HAProxy and after a reset, and found two worse bugs.
  Near `--max-connections` a gateway closes a connection right after its response, so results were never released, and 243 of 300 requests got 429. One vanished client kept a worker from stopping for over 240 s.
- **To try:** Save the cache's results of keyed requests at a graceful stop. That would cover proxies too.
- **Test:** `TestWriteIsCompleteOnlyOnceTheClientHasAcknowledgedIt`, which is expected to fail.
