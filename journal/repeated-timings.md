# Timings that outlive an overload

## Problem

A worker timed its server once, at its start, and the guards lend by those times. `TestEveryServer/llama.cpp/idle_slots_are_lent` sometimes got 429 in CI.
Three copies of it beside 24 busy loops on 4 cores failed 12 of 18 runs; beside 8 loops, 0 of 9.

The wrong guess was the limit on prompts, which `status` printed: it was 17 tokens or more, and the request has 2. The scheduler's inputs showed the cause.
`UnaryTokenTime` was the latency of *one* probe, from 2 to 39 ms. From 15 ms, four tokens are not a short request.

## Design

Other work only lengthens a sample, so a declared time is the least of its samples (`worker/backend/timings.go`).

| Change | Gain |
|---|---|
| The least of up to 16 probes | 18 of 18 runs pass beside 24 loops; the token time is 1.3 to 4.4 ms |
| The probes and a prompt of 25 to 50 ms are sampled again in one slot, whenever the worker's age has doubled | The times of a longer overload are replaced within about its own length. The time of long prompts shrinks with the short one's. Nothing is sent to a server whose times limit nothing |
| The cancel delay is measured again once a probe and a half-close take half of their former time | `TestCancelDelayIsMeasuredAgainAfterALongOverload` |
| The leader uses declared times for short requests whatever the cancel delay | An untrained leader refused all of them once that delay was too long |
| An idle pool that refuses a request discards its own measurements after 10 s | A commit delay or a cost model from an overload refused every request, so no completion corrected it |

**Timing only prompts of 30 ms failed.** It would have kept a starting worker from delaying a shared server. But Ollama needed 58 ms for 64 words of the test model, and 524 ms for 256.
It declared 0.59 ms a word instead of about 2, and `TestOllamaKeepsDeadlinesBesideManyShorterPrompts` failed. A quadratic bound from the short prompt would be safe, but would cut the prompt limit of a linear server to a third.

Not built:

- **Measuring the cancel delay again on a timer.** It fills every slot, so on a server that is really slow to cancel, each repetition could make a conforming request late.
  With the condition above, the load starts only on an idle worker whose server has become faster, and the first job ends it.
- **Scaling the cancel delay by the probes' speed-up.** That is no measurement, and too short a delay breaks P7.

## Limits

- A worker that is never idle for the length of a measurement keeps its cancel delay. So does one that measured `never` on a server that ignores a half-close.
