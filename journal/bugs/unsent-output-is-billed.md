# A slow reader is billed for output that its dead gateway never sent (open)

- **Found by** an independent tester (a model) of the billing changes. It was also in `1efb8982`.
- **Symptom.** `output_too_large` ended the stream of a slow HTTP/2 reader, and its gateway was then killed, or reached `--drain-timeout`. The bill had 1,500 tokens, of which the client got 441.
- **Cause.** Only the [periodic offset](paused-gateway-underbills-a-stream.md) subtracts `GetUnsentBytes`. The answer to an `AckRequest` and `repeatContentAck` count all that the gateway has queued for the client, which can be about 1 MiB more.
- **State.** Open. The attempt below costs more than the bug.
- **Test.** `TestUnsentOutputIsNotReportedAsDelivered`, expected to fail.

## The attempt

`experiments/offsets-omit-unsent-bytes.patch` subtracts the unsent bytes in both Acks, and makes the test pass. The Acks for the first content and before a `Detach` are unchanged.

Real processes, with a stream of 1,500 tokens and a reader of 16,000 bytes a second. The cells are tokens, in three runs each.

| Fault | Received | Billed | Billed with the patch |
|---|---|---|---|
| The gateway is killed after the stream's end | 441 | 1,500 | 345, 335, 345 |
| It reaches `--drain-timeout` | 600 | 1,500 | 335 |
| Its link to the worker is reset, and it is killed before the end | 313 to 324 | 1,226, 133, 1,302 | 292, 133, 133 |
| **None** | 1,500 | 1,500 | **335** |

Ten streams of fast HTTP/1.1 readers that `request_timeout` ended were billed exactly, with and without the patch.

The patch ends the overbilling, which needs a gateway's failure. But a healthy gateway still sends its queue after the outcome, so the slow reader gets 78% of this stream free.
A tenant controls both its window and the end of its stream, so it could take about 1 MiB of each stream free, without any fault.

The outcome is due before the gateway knows whether its queue will arrive. An exact bill needs the patch and a gateway that discards the unsent events once it has answered, or else a partial credit. Neither was built.
