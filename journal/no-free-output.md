# A stream that its own output ends is billed for its delivered part

## Problem

Only completions and cancellations were billable. A tenant could end its own stream after any amount of text, with a `logit_bias` that forces invalid UTF-8 on llama.cpp or by passing `--max-output-bytes`, and pay nothing.
A unary request did the same through the server's 500, whose message quotes the output. Validation of schemas would have added a third way.

## Design

- The causes `output_too_large` and the new `invalid_output` are billable for a stream, from shard entry 7 on. A cause of its own keeps the ledger's rule one line, and `worker_error` stays never billable.
- The worker records the token count at the end of each content event. At such a failure it asks each attached gateway how many bytes it has written, and bills the last whole event. A silent gateway lowers the bill to what it has acknowledged, after 500 ms.
- No 5xx text is forwarded, nor any error text after content.

| Option for the amount | Why not |
|---|---|
| The tokens produced, as for a cancellation | A slow client can be megabytes behind, and a failed stream is discarded, so it would pay for text that it can never get |
| Keep the stream readable until it is delivered, as a completion's | The leader counts the slot until the outcome, so a client that stops reading holds it until `request_timeout`, and that outcome is free |

## Whose failure is an error event?

No server has a status for "the output was bad": llama.cpp gives 500 both for a parser's error and for a failed batch, and vLLM gives 400 in a stream even when its engine has died.

| Option | Result |
|---|---|
| Bill every error event after content | Bills a GPU fault and a full shared cache, which the promise calls unbilled failures |
| Bill unless the message is a known fault of the server | Each new fault would be billed |
| **Bill only a known error about the output** | Chosen: a doubt favours the tenant. A new message is free output until it is listed |

The list has the messages of llama.cpp's binary, Ollama's source and vLLM's parsers. After content, any message about parsing, tools, schemas or UTF-8 counts, since Ollama alone has dozens.
Ollama 0.24 ends a stream without any error after 31 equal tokens, which a tenant can ask for, so the worker counts repetitions. The server calls that an abort, so both rules apply: a unary request stays an unbilled failure, and a stream is billed, because a schema's final `const` would otherwise make any output free.
vLLM's messages are tested only on mocks.

The same classification finds transient refusals: a 429 or 503 in any position, a 5xx that names a full queue or cache, and `abort` before content. None proves that the request never ran, so a key stays final.
A request without a key gets `x-should-retry: true`, because its retry is a new request and the first was not billed.

## Cost

357 lines added and 89 deleted, without tests. 12 bytes for each content event of a running stream, in a reused slice, and one byte in each Ack. One more round trip to the gateways, only for such a failure.
Tenants lose the text of llama.cpp's 500s for their own mistakes, such as a template's exception. The simulation checks the exact amount in 300 seeds.

## Still free

A stream that is preempted, loses a node, or is silent as it reaches `request_timeout`.

At first every timeout was free, because the leader cannot tell its cause. But with `max_tokens` and `ignore_eos`, a tenant got 917 tokens unbilled at a `request_timeout` of 9 s.
So the worker now ends a stream that still generates in the last eighth of its timeout, at most 5 s, and bills its delivered part. The cost is that a slow server's stream is billed too.

## A tenant's own preemption

A tenant with a contract can fill the slots with best-effort streams, and preempt them with small in-floor requests. Billing such a stream's delivered part was built (40860d2a) and reverted:
a failure is not billed, and any tenant above its floor would have paid for failures that the scheduler chose. The checkers could not tell who had preempted, either.
Preempting the stream that loses least bounds what a tenant can gain this way, but does not remove it.

## A second look at what is still free, and at what is billed

Two promises meet in a stream that fails after output: a failure is not billed, and no output is free. Both can hold only if the worker can tell whose failure it is.

| Case | Examined | Result |
|---|---|---|
| A slow server's stream at `request_timeout` is billed | Leaving it unbilled if its tokens came ten times slower than usual | On llama.cpp a tenant's own prompt of 12,000 tokens slowed its stream from 0.19 to 9.4 ms a token, and `n_probs` to 0.65 ms. The rule would be a new way to free output, so it was not kept: see below |
| Ollama's abort after 31 equal tokens is billed | | A tenant can ask for those tokens, and the bytes are the same as a model's own loop |
| A tenant preempts its own stream | Letting its in-floor request wait, or taking another tenant's stream first | The first misses a deadline for any tenant whose overflow fills a worker. Two tenants defeat either rule, and billing too, by preempting each other's streams. Not built |
| An unlisted error, or SGLang's abort on NaN, after output | Billing unless a probe fails too | A fault of one request, such as a NaN, passes the probe. Not built |

All remain, as known issues. For preemption, no rule on the worker keeps every promise. Let best-effort streams that have delivered output hold all slots, and a conforming request arrive.
It must start (P7) within the slots (P3), so a stream fails. Billing that stream bills a failure, and not billing it makes its output free. The state is avoidable only by lending no floor's slots to streams,
or by withholding a best-effort stream's output until its end. So the billing promise must say which of its two rules yields.

## The narrow rule for preemption, measured

`experiments/bill-own-preemption.patch` bills the delivered part of a stream that an in-floor request of its own tenant preempts. One tenant sent ten flex streams at a time to 8 slots for 8 s, beside about 3 in-floor requests a second. Each cell is one run, with 24 preempted streams.

| In-floor requests from | Without the patch | With it |
|---|---|---|
| The same tenant | 1,786 tokens free | 2,133 tokens billed, in 24 failed streams |
| A second tenant | 1,948 tokens free | 1,909 tokens free |

The first row is also the ordinary traffic of a tenant that sends batch work beside its contract: it would pay for 24 responses that the scheduler truncated, and again for their retries. The second row shows that a customer with two tenants keeps all the free output. So the patch was not kept.
The attempt also showed that `TestStreamThatItsTenantPreemptsIsBilled` could not have passed, because its Acks named another tenant than its stream. It now passes with the patch.

## A slow server's timeout, measured

`experiments/slow-timeout-unbilled.patch` leaves a stream unbilled at its timeout if it took over 10 times its worker's usual time. It ran in virtual time on the worker's core, with a `request_timeout` of 9 s and the token times that were measured on llama.cpp above.

| Cause | Tokens delivered | With the patch |
|---|---|---|
| The server is 50 times slower | 828 | Unbilled, as promised |
| The server is 5 times slower | 8,289 | Still billed |
| The tenant's `ignore_eos`, or `n_probs` | 41,447, or 12,115 | Billed |
| The tenant's long prompt (9.4 ms a token) | 837 | **Free** |

The first and the last row have the same speed, so no factor separates them. The patch was not kept. A model of the time for each token by context length was not built.
