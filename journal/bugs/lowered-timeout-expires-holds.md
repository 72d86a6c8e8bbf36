# A decrease of `request_timeout` expired the gateways' holds at once

- **Found by:** an independent tester (a model) of the clients' record.
- **Symptom:** Without a fault, a stream that was over 5 s older than the new value could end with `guard_unavailable`, while the log had a billed `timeout` (1 of 16 streams in one run). A keyless one could become an unbilled `gateway_lost`.
- **Cause:** A gateway ends a hold 5 s after `request_timeout`. It applied the new value at its next scan, although the leader leaves running streams a margin after a decrease.
- **Fix:** A gateway that adopts a lower value keeps the previous one for that margin and those 5 s. It uses its monotonic clock, and not the catalog's `TimeoutDecrease`, which a snapshot of cluster version 0 lacks and which a gateway may receive late.
- **Cost:** If the leader is also unreachable, a client waits up to 10 s after a decrease for its error, and never longer than under the previous value.
- **Test:** `TestHoldWaitsForItsOutcomeAfterADecreaseOfRequestTimeout`.
