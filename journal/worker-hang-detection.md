# Telling a hung model server from a busy one

## Problem

A model server can answer `/health` with 200 while it generates nothing, so health checks miss hangs. A unary request is silent
until it ends, so silence alone condemns healthy servers. Under load a hang fills every slot within moments, which is exactly
the state of a healthy server that runs long requests.

## Options

Only the chosen combination was built. The others were rejected by reasoning, not by measurement.

| Option | Why not alone |
|---|---|
| A fixed silence timeout | Kills long unary requests, or takes minutes to detect a hang |
| A one-token probe beside the requests | With every slot busy it exceeds the declared slots, and llama.cpp queues it, so a busy server looks hung |
| Stream every request upstream and reassemble unary responses | Gives progress on any server, but the agent would rebuild tool calls, log probabilities and every vendor field, and any mistake is a wrong answer |
| The server's own counters | Exact, and need no slot, but only vLLM (`/metrics`) and llama.cpp (`/slots`) are known to have them |

Chosen: counters where they exist, a probe where a slot is free, and the silence of a stream that has begun. With none of the
three, the agent withdraws capacity after 30 s but fails nothing, because it has no evidence. Only a timeout confirms a hang;
a probe that is refused or gets a 5xx withdraws capacity and leaves running requests alone.

## Mistakes

- The first version started each request's prefill allowance at that request's start. Steady arrivals at a hung server with
  many slots would then have postponed detection until the last slot filled. The allowance now counts from the last progress.
- It also treated any first stream event as a token. A server may send the role before it has read the prompt.
- A timed-out health check was counted during the silence it was meant to confirm, so a paused llama.cpp server lost its
  requests after 2.25 s. It now withdraws capacity at that point and fails requests only after both timeouts.
- We assumed that llama.cpp notices any closed request within about a second. Measured once each on build 9222 (CPU, shared
  machine, two slots, busy slots read from `/slots`):

  | Closed request | Slot idle after |
  |---|---|
  | Stream | 22 ms, the first poll |
  | Unary, alone | 1.3 s, the first poll |
  | Unary, while another request streams | Still busy after 9.1 s |

  The likely cause is that the server checks the connection only after a second without any result. If so, our own `/slots`
  polls can have the same effect, so the agent reads counters only after 1.5 s of silence. Holding the slot until `/slots`
  shows it idle was not built: the answer is ambiguous when several agents share a server. The documentation recommends
  `--cancel-delay never` for mixed traffic instead.

## Priority

vLLM's description of its `priority` field says that a non-zero value is an error without priority scheduling. The agent therefore
sends 0 unless `--backend-priority` is set. The gain of that flag is not measured, because vLLM was not run.
