# Ending a request that its server has lost

## Problem

One clock measured the silence of all calls, and each successful probe reset it. After a mock dropped 8 streams on 8 slots, 50 of 50 in-floor requests 30 s later were late or failed; it is now 0 of 50.
A request on a hung server without counters waited 2 minutes as if for a load; it now fails after 20.0 s. One on a server with a failing health check waited for `request_timeout`.

## Design

Each call has its own last progress. It fails only with evidence besides its duration: the server is withdrawn, its counters show no work while it answers probes, or it answers requests that started later.

| Option | Result |
|---|---|
| A timeout for each request | Fails long unary requests, and every request behind another's long prompt |
| Fail a call once a later request was served | A stall of the whole server can end with a probe's answer just before the call's next token. So the overtaking must last for a quarter of `--lost-timeout` |
| Constant counters alone | llama.cpp's `/slots` is constant during a prompt, so no slot may be processing. A failed read of the counters is no evidence |
| `--hang-timeout` as the limit | 10 s is within a slow schema's compilation or a media download. The limit is 20 s, and 60 s if tokens are hidden or a slot is free |
| Count a wait in the server's queue as silence | With priorities, several engines or SGLang's `lpm`, later requests overtake a healthy one. A silent call now counts as queued until the queue's gauge is first 0. A lost request waits longer on a server whose queue never empties |
| Count only text as progress | With `ignore_eos` a model may generate only special tokens. The stream failed as lost, and its text was free. After the first content, each event of an unfinished generation counts |
| Withdraw a full, silent server without counters | Any tenant's long unary requests would remove capacity. It is `unconfirmed` instead |

A llama.cpp whose `/props` blocks counts as reloading only if it reported `is_sleeping` since its last output. An idle worker polls that. A request in the first 250 ms of a sleep can therefore fail after a reload of over 10 s.

## The cancel delay with short outputs

A replacement got the slot of a stream that had ended, so a 2 s abort measured 23 to 47 ms, and 10 of 30 conforming requests were late. With `ignore_eos` it measures 2.02 s, and none is late.
For a server that ignores the field, a slow trial beside an early end now gives `never`. So does one whose delay is about the length of an output: without that check, a delay of 600 ms measured 247 ms.

A fast trial beside an early end repeats the load, up to three times: a mock that ignores the field measured 19 to 22 ms without that, in four of four runs.
We first discarded all such trials. Every server with instant outputs then got the assumed 1 s instead of 11 ms, which ends lending for deadlines under 4 s. That was undone.

## Cost

- A server that loads on demand without showing it has 20 s instead of 2 minutes, unless `--lost-timeout` is raised. The two cases look the same.
- A stream without a first token for 20 s, beyond its prompt's allowance, fails on a full worker that serves later requests and shows no queue.
- A unary request without a limit, lost while the server runs others, still waits for `request_timeout`.
- `lostcalls.go` has 122 lines, of which 35 moved from `monitor.go`. Nothing was added to a request's path but one assignment.

## A full, hung server without counters

Tried and undone: after `--saturated-stall-timeout`, fail one best-effort request without a token limit, so that a probe gets its slot. It failed healthy requests in `TestLongRequestIsNotAHang` (two of its six cases)
and `TestBufferedToolCallIsNotAHang`: on one slot, no such request could outlast that timeout. The bug stays (`TestUnaryRequestWithoutALimitFailsOnAFullHungServer`).

For a request that a busy vLLM loses, `num_requests_running` could show that one is missing, but not which, unless all others are streams; behind a balancer it is another replica's gauge. That was not built.
