# Streams hid that a worker received nothing

- **Found by:** the [independent check](../release-check.md), which did not find the cause.
- **Symptom:** A conforming request that was assigned up to 0.5 s after its worker was cut off waited for the whole partition.
- **Cause:** The partition was one-way, and the worker's running streams continued. Any frame counted as an answer to the [check of a link](../worker-failure.md), so the request was written, and P5 then forbids moving it.
  Without streams, or with a partition in both directions, none waited in three faults each.
- **Fix:** On a link with streams only a pong ends the check, and a check is due 10 ms after the last pong. If a pong takes over 10 ms, it may have waited behind output, and the next check holds no request.
  So a congested link behaves as before, after at most one check whose requests move.

| Six one-way partitions each, at 80 requests/s | Requests that waited, before | After |
|---|---|---|
| Injected | 16, sent up to 452 ms after the start | 0 |
| nftables | 10, up to 62 ms | 0 |

- **Cost:** One more round trip for up to 500 conforming requests a second on each gateway. In `corvane-streams-small.yaml` on 3 busy cores, one run each, the assured streams' added time to the first token rose from 9.2 and 9.9 ms to 11.7 and 15.3 ms at the median
  in the two phases without a fault. That of best-effort streams, which are not held, went from 9.0 and 9.8 to 9.2 and 12.3 ms.
- **Limits:** A request within 10 ms of the last pong, beyond 500 checks a second, or on a slow link is exposed as before. No design removes all of that.
- **Test:** `TestOutputOfAStreamDoesNotProveThatAWorkerReceives`, `TestStreamLinkHoldsCallsOnlyWhileItsPongsArePrompt`.
