# A response that never reached its client counts as fetched

- **Found by:** an independent tester (a model) of clients and connectors.
- **Symptom:** Packets to a waiting client were dropped, and the worker was restarted gracefully. The client's retry got a billed 410 `result_expired`. Release 1f7e783 does the same.
- **Cause:** The gateway releases a result once its own kernel has accepted the response. The worker then keeps it only in the cache for retries, which a stop did not save.
- **Tried, and undone:** The gateway waited until the client's TCP had acknowledged the last byte, which fixed the first case. A second independent tester (a model) showed that the loss remained behind nginx or HAProxy and after a reset, and found two worse bugs.
  Near `--max-connections` a gateway closes a connection right after its response, so results were never released, and 243 of 300 requests got 429. One vanished client kept a worker from stopping for over 240 s.
- **Fix, for restarts:** A worker with `--data-dir` saves its cache when it exits, drained or not, in a file of its own. Any worker keeps it through a new epoch. That covers proxies too.
- **Cost:** A full cache of 128 MiB with 277,000 results took 0.5 s to save and 0.5 s to load, and 0.7% of them, the oldest, no longer fitted. The responses of a removed worker stay on its disk.
- **Open:** Eviction from the cache, and a stop without `--data-dir`. HTTP has no acknowledgement of a response, so a lost one looks like any other.
  Only keeping every response for the whole retention would cover it, and no fixed amount of memory holds that.
- **Narrowed:** A response is no longer written after the client's FIN (`busy-gateway-bills-departed-clients.md`). A credit for one that TCP never acknowledges was not built: a client can read the packets and withhold its acknowledgements.
- **Test:** `TestRetryGetsAFetchedResultAfterAGracefulRestart`, `TestFetchedResultOutlivesANewEpoch`. `TestWriteIsCompleteOnlyOnceTheClientHasAcknowledgedIt` is expected to fail.
