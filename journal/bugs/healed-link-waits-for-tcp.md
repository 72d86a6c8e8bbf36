# After a partition, a worker's link waited for TCP's retransmission

- **Found by:** the [independent check](../release-check.md).
- **Symptom:** After a gateway's partition from its workers had healed, requests were late for up to a second.
- **Cause:** TCP doubles its retransmission timeout, to 0.8 s before the gateway closes the link at 2 s. The next dial repeats its SYN only after 1 s.
- **Fix:** While a suspected link retransmits, or a dial has no TCP connection, the gateway tries a plain TCP connection every 100 ms. Once one opens, it dials the link again. A busy or paused worker's kernel acknowledges, so it gets no test and no handshake.
- **Not built:** Restarting the dial itself every 100 ms would never connect over a longer round trip.

One gateway and three workers, with nftables, 20 requests/s and a deadline of 300 ms, on 3 busy cores. One run each; a cell has the late requests and the longest latency after the partition.

| Partition | 0.5 s | 1 s | 1.5 s | 1.8 s | 2.4 s | 3.2 s | 4.5 s |
|---|---|---|---|---|---|---|---|
| Before | 2, 398 ms | 11, 799 | 1, 310 | 0, 273 | 9, 763 | 12, 904 | 9, 737 |
| After | 0, 118 ms | 0, 166 | 0, 159 | 0, 33 | 0, 151 | 0, 242 | 0, 227 |

- **Cost:** Up to 320 SYNs a second for each gateway while workers are unreachable. A worker logs a successful test as a failed handshake. Beyond 32 silent links, the first ones take all tests until one succeeds.
  A gateway's connections to the guards are unchanged.
- **Test:** `TestRequestAfterAHealedPartitionIsOnTime`, `TestSuspectedLinkIsReplacedOnceItsRouteHeals`, `TestRouteTestsAreBoundedUntilRoutesHeal`.
