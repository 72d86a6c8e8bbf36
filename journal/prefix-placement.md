# Placement by prefix

The trace is `FAST25-release/traces/conversation_trace.jsonl` of kvcache-ai/Mooncake at 4764cb8e. Real runs had 2 cores of a shared machine, without steal.

## Problem

A conversation's next turn went to a random worker. On 64 workers, 4.9% of prompt tokens were cached, of the 37.4% that an infinite cache holds.

## The hashes

The gateway hashes the prompt's JSON up to 4 KiB, 8 KiB, 16 KiB and so on, and sends the last four hashes. A longer prompt has the same boundaries, and needs no parsing or tokenizer.
An offline replay with an LRU for each of 64 workers, and no load bound:

| Hashes sent | 1 | 2 | 3 | **4** | All | 4, from 2 KiB | 4, from 8 KiB | 4, ratio √2 | 4, ratio 4 |
|---|---|---|---|---|---|---|---|---|---|
| Cached, % | 31.5 | 35.3 | 35.9 | **36.2** | 36.2 | 32.3 | 35.7 | 35.5 | 36.2 |

The key is the API key, because every gateway sees it and no guard stores it. The cluster's cache secret would have let a guard test guesses. So a tenant's keys share no affinity.
The index also compares the tenant, so a collision cannot cross tenants.

**The learner gets no hashes.** A standing proposal answers earlier requests of the same size, and arrives too late for the one prompt that a hash describes. A known prefix therefore goes before its proposal.

## Each step

`BenchmarkTracePlacement` replays the whole trace in virtual time: 70 requests/s, a 5 s deadline and 30 tokens/s, about 11,500 covered streams, one seed.

| Step | Cached, % of tokens | Late | Below the rate |
|---|---|---|---|
| No hashes | 5.3 | 3 | 38 |
| The longest prefix, with bounded load and wait | 24.2 | 7 | 20 |
| A rejected job's entries are undone; a stream ignores `isLaggingFor` | 30.1 | 5 | 29 |
| The worker lets a cached job wait half its deadline | 33.8 | 3, and 11 to 36 with longer waits | 18 |
| Long prompts' estimates include attention; the wait is what a miss could afford | 32.0 | 0 | 0 |
| The index keeps the last prompt's length; a rejected prompt's time is undone | 33.1 | 0 | 1 |
| Prefixes go before trials; a stream ignores overdue jobs; a hot prefix spreads (**chosen**) | 33.3 | 2 | 3 |
| No hashes, with the new estimates | 5.4 | 1 | 8 |

Without a token rate, the last design but one cached 34.5%, and 34.1% at 15 tokens/s. With 40 assured and 30 best-effort requests/s, each on its own copy of the trace, 28.9% of 35.1%.
Under a tenfold flood, 14.8% of 29.2% (6.4% before): most best-effort prompts are rejected once, or find their worker full.

What failed:

- **Wrong guess: that the load bound would cost the hits.** It cost under 0.3%. Rejections and the health signals did: on a batching server, a job that waits behind a prompt looks like a slow worker.
- **Wrong guess: that longer waits made requests late.** The worker scaled a short prompt's time linearly, so 120,000 tokens seemed to take half their time.
- **Discounting cached tokens in the worker's budgets.** For every job it gave 34.7%, but a tenant can fake a hit with `cache_salt`, and so take others' token rates. For preemptible best-effort streams alone it
  gave 1.7 points in the mixed load, and 48 preemptions instead of 10. So `Assignment.CachedTokens` only extends the job's own wait, and keeps its time out of the estimates.
- **A hot prefix** kept every promise, but queued on one worker at a time: a first token's p99 of 2.5 s over the run. Entries now count their branches. After warm-up it is 94 to 101 ms, and 94 to 109 without hashes.

## Real runs

A tenant starts at a random row, so each scenario has its own bound, computed from its schedule.

| Scenario | Bound | Before | After | P7 | P10 |
|---|---|---|---|---|---|
| `conversations-whole.yaml` | 35.2% | 4.9 | 32.2, 32.1 and, beside a linter and tests, 30.3 | 100% | No rate |
| `conversations.yaml`, warm phase | 33.2% | 4.9, 4.8 | 30.5, 28.6 | 100% | No rate |
| `tokens/mooncake.yaml`, from the flood on | 18.8% of offered | 4.4 to 4.8 | 4.3 to 5.3 | 100% | Pass, **fail**, pass |

On the whole trace, a request's median time fell from 5.8 s to 4.0 to 4.2, and its p99 from 21.0 to 16.6 to 17.4. The first token's p99 in virtual time fell from 3.0 s to 2.8.
The flood on 16 workers gains nothing. It refuses 60% of requests and probably turns each cache over before the next turn; that was not isolated.

The failure was 1 of a contract's 97 streams. An uncached conforming prompt of 99,934 tokens started beside it when its own deadline allowed no more waiting. That rule predates this design; the README lists it.

## Cost

- A gateway spends 0.4 µs on a 6 KB prompt and 25 µs on 1 MB, beside 1.7 and 285 µs to validate them. A prompt below 4 KiB costs one comparison, and no byte.
- `BenchmarkStages`, deciding, µs a request in its three shapes, three alternated runs: 2.7 to 3.0, 2.5 to 2.8 and 3.3 to 5.0 before; 2.5 to 3.5, 2.4 to 2.8 and 3.2 to 3.7 after. That is noise.
- A job with four hashes takes 1.2 µs in the scheduler instead of 0.5 (`BenchmarkPrefixPlacement`). The index has 20 to 40 KiB for each worker, at most 20 MiB for a model, from the first long prompt on.
- About 380 more lines, without tests.

## Limits

- A new leader starts with an empty index, so each conversation misses once.
- The index does not know of evictions. With half the memory, an earlier step cached 30.3%, with 1 late request.
- If the worker estimates a whole prompt at over seven eighths of the deadline, the job relies on its hit.
- In a large model, a gateway follows prefixes to at most 1,024 addresses outside its subset, for each shard in 5 minutes.
- No real model server was measured.
