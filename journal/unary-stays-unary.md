# Unary requests stay unary, also on llama.cpp

## Problem

llama.cpp does not stop a closed unary request, so preemptible ones ran as streams and were rebuilt. A stream lacks bytes and logprobs, and four known issues remained after three repairs ([bugs/rebuilt-unary-response.md](bugs/rebuilt-unary-response.md)).

## Design

The rebuilding is deleted. The server reports the usage of only one sequence, so each is a request of its own, one at a time in each of the job's slots. Its prompt is then read once for each choice, and billed once.

| Option for scheduling | Result |
|---|---|
| Declare `--cancel-delay never` | No new code, but streams lose the reserve too |
| Keep the worker preemptive, and count unary jobs as exclusive ones are | Not built: that limit is per shard, is not spread over workers, and no worker enforces it |
| **A non-preemptive worker on which streams and embeddings pin nothing** | Chosen. It reuses the reserve and its enforcement |

Three more rules proved necessary:

- **Lanes.** A unary job that waits for an unreserved slot would block the streams behind it, so those have their own lanes.
- **A new leader** finds no job short before 16 completions, so a small pool would refuse every best-effort unary request while its contracts are idle. The worker declares its probe's latency as an upper time for each token.
- **Schemas.** A wrong guess was that `max_tokens` bounds a job. One with 8 tokens and 2,500 optional properties held all 4 slots for over a minute, and 8 of 10 in-floor requests failed.
  `/apply-template` takes as long as the conversion (6 ms for 1.8 kB, 74 ms for 6.5 kB, 2 s for 32 kB, 32 s for 82 kB) and uses no slot. A short job with over 4 KiB of schemas now runs it first, preemptibly, and gets 429 if it is slow twice: 0 of 10 failed.
  Closing an overdue unary request instead would let the server start it later, beyond `--slots`.

## Cost in lending

llama.cpp build 9222 with one thread, the tiny model and 16 slots, on 3 shared cores. A floor of 40 of 160 requests/s with a deadline of 500 ms reserves 11 slots, and offers 18 requests/s.
24 best-effort clients each keep one request open, for 5 s of each kind. Three runs of each version, alternately.

| Best-effort requests | Mean slots in use, 0.3.1 | Now | Completed, 0.3.1 | Now | Preempted, 0.3.1 | Now |
|---|---|---|---|---|---|---|
| Unary, 400 tokens | 13.7, 13.6, 14.5 | **4.9, 5.0, 5.0** | 40, 41, 40 | 48, 48, 52 | 11, 12, 9 | 0, 0, 0 |
| Streams, 400 tokens | 14.4, 14.3, 14.5 | 15.7, 15.8, 15.7 | 43, 44, 44 | 44, 45, 45 | 0, 0, 0 | **12, 10, 9** |
| Unary, 8 tokens | 14.5, 15.0, 14.3 | 14.8, 14.0, 15.0 | 935, 1,048, 1,122 | 1,292, 1,276, 1,289 | 0 | 0 |

No in-floor request was late in either version (0 of about 800 each). Long unary requests lose two thirds of their slots. Their completions did not fall only because one CPU thread gains nothing from a batch; on a GPU they would fall with the slots.
The streams were preempted more, probably because the faster first phase had trained the cost model not to call them long, which leaves no headroom. That was not verified.
In the scheduler's simulation, with idle floors of half the capacity and jobs of 2 s, useful work is 34% of the slots with only unary jobs, and 99.6% with streams beside them.

## Other costs

- A best-effort unary request without `max_tokens` gets 429 wherever the floors reserve every slot. So does one whose prompt takes over a quarter of the shortest deadline (182 to 307 tokens above), unless a whole worker is beyond the reserve. A list of prompts counts once for each of its sequences, which is too strict.
- A unary request that is over its contract's share or token limit can no longer be preempted, and "short" remains an estimate.
- Each llama.cpp worker now times prompts of up to about 600 ms at its start, which delays other workers of that server.
- Without `--backend-stream-unary`, a slow vLLM or SGLang worker shows only at a completion or in a stream.
- 478 lines added and 592 deleted, without tests.
