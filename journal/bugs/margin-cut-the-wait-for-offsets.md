# The timeout's margin cut the wait for a gateway's offset

- **Found by:** seed 70 of `TestPartitionOfAShardFromTheControlLeaderMissesNoFloor`, and an independent tester (a model) of billing. A regression of [timeout-precedes-the-bill.md](timeout-precedes-the-bill.md).
- **Symptom:** A stream was billed for 1 of 4 delivered tokens without a fault, and for 1 of 1,360 after a gateway's pause of 0.42 s with a `request_timeout` of 4 s.
- **Cause:** The stream waited for its gateways only for half of its remaining time, which was about 1 ms in seed 70. The bill then used the offset of the first token.
- **Fix:** That limit applies only to the executor. Outstanding offsets get their 500 ms again, and the outcome follows the last one at once.
- **Cost:** If a gateway stays silent, and the 500 ms outlast the timeout, the stream is unbilled and not billed for its last reported offset. [Fixed since](paused-gateway-underbills-a-stream.md), except in the last 100 ms.
- **Test:** `TestStreamInItsMarginWaitsForItsGatewaysOffset`.
