# A gateway's pause lowers a stream's bill (open)

- **Found by:** an independent tester (a model) of billing.
- **Symptom:** With a `request_timeout` of 8 s, a gateway's pause of 0.8 s at the start of the margin billed 1 of 2,600 delivered tokens.
- **Cause:** A gateway reports its offset at the first token, and then on request. The worker waits 500 ms for that answer, and then bills the last offset.
- **Fix:** None was attempted, for lack of time. Periodic offsets would bound the loss.
- **Test:** `TestStreamIsBilledInFullAfterItsGatewaysPause`, expected to fail.
- **Also open, without tests:** the limits in [timeout-precedes-the-bill.md](timeout-precedes-the-bill.md) (an election after a decrease of `request_timeout`) and [move-hides-unfetched-result.md](move-hides-unfetched-result.md) (a decrease after a move). The README names both.
