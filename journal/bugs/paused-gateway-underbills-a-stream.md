# A gateway's pause lowered a stream's bill

- **Found by:** an independent tester (a model) of billing.
- **Symptom:** With a `request_timeout` of 8 s, a gateway's pause of 0.8 s at the start of the margin billed 1 of 2,731 delivered tokens.
- **Cause:** A gateway reported its offset at the first token, and then on request. The worker waited 500 ms for that answer, whatever time the ticket had left, and then billed the last offset.
- **Fix:** The worker waits for seven eighths of the time until the timeout, at most 2 s. A gateway also reports each running stream's offset once a second, without the bytes that its kernel has not accepted, since a crash loses those.

  | Pause | Billed before | Billed now |
  |---|---|---|
  | 0.8 s | 1 of 2,731 | 2,605 of 2,605 |
  | 3 s, beyond the timeout | 1 of 2,624 | 2,297 of 2,652 |

- **Cost:** One Ack a second for each stream; its effect on throughput was not measured. With a silent gateway, the leader counts the slot of a stream that its output ended for 2 s instead of 500 ms.
- **Open:** The outcome is due at the timeout (P4), and only the paused gateway knows the last offset (`TestStreamIsBilledInFullAfterAPauseBeyondItsMargin`, expected to fail). With under 100 ms left, the worker still [waits 500 ms](margin-cut-the-wait-for-offsets.md), so a silent gateway leaves that stream unbilled.
- **Test:** `TestStreamIsBilledInFullAfterItsGatewaysPause`, `TestStreamWithASilentGatewayIsBilledBeforeItsTimeout`, `TestRunningStreamReportsItsSentBytesEachInterval`.
