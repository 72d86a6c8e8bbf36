# Telling a failed model server from a busy one

## Problem

A model server can answer `/health` with 200 while it generates nothing. A unary request is silent until it ends, a cold load is silent
for minutes, and under load a hang fills every slot, which is also the state of a healthy server with long requests.

The first design (last in commit 05e2e58) counted tenants' failures, copied the last job's endpoint for its probe, closed that probe after
2 s, and withdrew a full, silent worker after 30 s. From outside: 20 embeddings requests to a chat-only llama.cpp withdrew four workers
for good; each probe aborted Ollama's load, so the pool never returned; a server that answered 404 to everything stayed live, since any
4xx passed the probe; and a 300 kB image suspended detection for minutes.

## Design

The agent learns one request that is valid on its server. Jobs can only request that probe or show progress. One quantity, the time for
which the server has owed an answer without progress, withdraws capacity at 4 s and fails jobs at 10 s. The probe is never closed then,
because closing it aborts a load.

Measured once each through a gateway, with default flags and a tiny model on a shared CPU:

| Case | Result |
|---|---|
| Ollama 0.24, runner paused for 25 s during a load | The request completes after 25.1 s; the worker stays live |
| Ollama, runner paused after the load | Withdrawn at 6.3 s; the request fails at 12.1 s; live again within 4 s of the resume |
| llama.cpp 9222, a prompt of 30,054 tokens that takes 22.7 s | The worker stays live |
| Measured cancel delay, with a margin of 10 ms | llama.cpp 11 ms, Ollama 12 ms; 1 s was assumed before |

## Options

These were decided by reasoning unless a number is given.

| Question | Rejected | Chosen |
|---|---|---|
| A full server without counters | Withdrawing after a fixed silence lets tenants remove capacity. A probe beyond the slots is queued, so it shows nothing | Fail one request that is far beyond its own token limit's time, and probe in its slot. With no such request the bound is `request_timeout` |
| A load on a server that does not report it | It looks like a hang from idle, so one timeout must be wrong for one of them | Withdraw at 8 s, which is right for both, and fail requests only at 2 min |
| Cancel delay | A busy-slot gauge exists only on some servers, and is ambiguous when agents share one | Fill the slots and time a replacement, which is what a preempting job waits for |
| Unary requests | Streaming all of them loses unary-only fields on unknown servers | Stream them only on llama.cpp, where a test compares both responses |
| Connections after an error | `http.Transport` pools a connection before the caller sees the status, and a resend could run a request twice | A small pool of `http.ClientConn`, which also proves when nothing was sent |
| Counts for a stopped stream | `/tokenize` omits templates and media, and Ollama, the only server here without counts in each event, lacks it | Counts in each event, else a lower bound from words |

llama.cpp needs streams for two reasons. Its unary response has the usage of the first choice only. And it stopped a closed stream within
22 ms and a closed unary request within 1.3 s, but had not stopped the latter after 9.1 s while another request streamed.

## Mistakes

- A prefill allowance from each request's own start let steady arrivals postpone detection. It counts from the last progress, and is capped.
- A stream's first event may hold only the role, so it is no token.
- We expected llama.cpp's `/slots` to change during a prefill. Build 9222 has no such field, so the agent asks for `return_progress`.
- Absence from Ollama's `/api/ps` covers only the start of a load, so a moving `expires_at` also counts as one.
- `never` was first recognised by another request ending during a trial. That raced: a mock that cannot cancel measured 1.1 s and 2.3 s.
  The wait is now compared with the closed request's full duration.
- Four agents with four slots each on one llama.cpp with four slots wait for each other's load: three of them measured `never`.
  That errs on the safe side, and the manual says to divide the slots.
- The first measurement closed streams on Ollama too, and a few repetitions left it answering nothing. A plain client does the same: with
  two slots and 1,300 tokens/s it stopped after 5 and after 7 closed streams, and after 11 half-closed ones. The likely cause is a producer
  that blocks on its channel while it holds the semaphore. With only unary requests closed, 60 of 60 measurements gave 10 to 14 ms.
  Tenants' streams are still closed, since reading them to the end would forbid preemption. The risk at a real model's speed is not measured.
- The second probe was first sent only while nothing progressed. With moving counters and a lost first probe, the worker never returned.

## Priority

vLLM runs the lowest `priority` first and SGLang by default the highest, and no response shows which. The agent therefore sends 0 unless
`--backend-priority` is set. The gain of that flag is not measured, because neither server was run.

## Closing a stream of Ollama

In Ollama 0.24 the producer sends each token on an unbuffered channel while it holds the slot's semaphore. The handler stops receiving as soon as
Go's HTTP server reads the end of the connection. A producer that had already checked its context then blocks for good.

| Option | Result |
|---|---|
| Read every stream to its end | Safe, but nothing can be preempted, so no reserved slot is lent. It remains the advice behind a proxy |
| Time the close between two tokens | Not built: it only narrows the race |
| Write an empty line, then close | Chosen. The server's background read ends at that byte, so it learns of the close from a failed write, which cancels the producer while the handler still receives |

With a plain close, 100 stopped streams took a worker of four slots out of service. With the empty line, all four slots generated afterwards.
A stream with tools that has been silent for 250 ms gets a plain close, since Ollama may be buffering it and would attempt no write.

## Long prompts

A silent prefill and a hang look the same, so a larger allowance alone only moves the limit. Past the allowance the agent now fails the long prompt
first, and withdraws capacity only if the probe still gets no answer. A cancelled prompt keeps its allowance, because Ollama finishes it regardless.
A server that never aborts a prefill and needs over `--load-timeout` for one is still withdrawn until it ends.

On llama.cpp, eight best-effort prompts of 25,000 tokens made 6 of 40 in-floor requests late (deadline 3 s). We first blamed the order of prompts in
a batch, and preempted them only beside a running conforming job: still 6 of 40. The late jobs were queued, behind a preemption that assumed 11 ms
and took several batches. Preempting after an eighth of `MaxWait`, for queued jobs too, gave 0 of 160, at most 2.5 s.
