# Budgets for prompts on a batching server

Figures are simulated in virtual time (`TestBatchingServersKeepFirstTokensAndTokenRatesUnderAFlood`) unless they name a real cluster: 16 servers of the 8B profile, lognormal prompts with a median of 7,000 tokens, a deadline of 5 s, 30 tokens a second, and ten times the capacity in best-effort streams.

## Problem

A server reads prompts in arrival order, and a step with 8,192 prompt tokens takes 25 times as long as one without. Slots and priorities see neither. So a free slot said nothing about a first token, and a stream could get 4 tokens a second.

## Design

A worker cannot limit one step of its server, only what it sends. It holds the large prompts, and sends one when the assured jobs can afford it (`worker/core/promptbudget.go`).
A stream's credit is how far it is ahead of its rate, so the rate holds whenever the stream ends, and its length need not be known. The estimate of a prompt's time only starts it; the clock preempts it.

| Option | Streams below their rate, of about 1,250 | Tokens/s, against 286,000 without a contract |
|---|---|---|
| Best-effort prompts may use all credit | 17 to 20 | 318,000 |
| They count it at 0.8, 0.65 and 0.5 of the interval | 9, 7, 4 | 306,000; 285,000; 263,000 |
| Long best-effort prompts only on the unreserved workers | 6 to 16 | 259,000 to 278,000 |
| Assured jobs also avoid workers with a long best-effort prompt | 39 to 58, and 14 to 31 late: every worker has one | 283,000 to 294,000 |
| **0.7, with four classes of prompt size for each doubling; six seeds** | 2 to 8, and 0 to 1 late | 278,000 to 287,000 |

The wrong guess was that best-effort prompts cause the remaining misses. Each one that was traced came from an assured prompt of 54,000 tokens or more, which must start in time for its own deadline.

A unary request has no first token to show, and needs all its tokens in time. Limiting the prompts beside it cut its late share from 6.8% to 0.8%, for 14% of the throughput. The rest came from full batches and from assured prompts.

### Unary requests

Chats with a deadline of 3 s and a tenfold flood, 4 or 8 seeds. Without a flood none of 5,286 is late. Unprotected serving does 312,000 tokens a second.

| Option | Late, % | Tokens/s |
|---|---|---|
| Best-effort prompts take 1/8, 1/12, 1/16 of the deadline | 1.7, 0.45, 0.47 | 263,000; 244,000; 242,000 |
| 1/8, and no best-effort start beside a unary job older than 0.6, 0.45, 0.33, 0.25, 0.15 of its deadline | 0.85, 0.34, 0.19, 0.11, 0.09 | 246,000; 236,000; 229,000; 222,000; 218,000 |
| 1/8 for assured prompts too, which are rejected early | 0.33 | 211,000 |
| **That, and no start after a third** | 0.02 | 168,000 |

On eight seeds that were not used for tuning, 109 of 10,341 were late before and 2 of 10,338 after, and the throughput fell from 258,000 to 167,000. Rejections rose from 0.2 to 7 for each assured request, since the leader keeps offering best-effort jobs to a worker that holds them.
P7 is a promise and the throughput a target, so the last row was kept. It is pessimistic: the worker cannot see how far a unary request has come.

#### What limits the throughput beside unary requests

The target is 90% of unprotected serving; these chats get 53%. P7 covers a request that needs two thirds of its deadline on an idle server, so no step may be over 1.5 times as long as an idle one.
Without any budget, the slowdown of requests that need 1.5 to 2 s follows the load:

| Tokens/s | 99,000 | 138,000 | 183,000 | 220,000 | 258,000 | 312,000 |
|---|---|---|---|---|---|---|
| Median and p99 slowdown | 1.16, 1.30 | 1.25, 1.43 | 1.36, 1.63 | 1.48, 1.84 | 1.64, 1.95 | 1.92, 2.44 |

So a server with such a request can do about half of its peak, and here each server has several at all times. Two attempts, with four seeds each, are in `experiments/unary-packing.patch`:

| Attempt | Late, of 5,280 | Tokens/s, against 310,000 |
|---|---|---|
| None | 2 | 165,000 |
| No budget for a request whose `max_tokens` ends it in half, two thirds or five sixths of its deadline | 2, 0, 3 | 169,000; 177,000; 178,000 |
| Two thirds, and unary requests prefer 12, 10 or 8 of the 16 workers | 2, 1, 3 | 172,000; 175,000; 181,000 |

Neither is kept: the simulated `max_tokens` are exact, which real ones are not, and packed requests probably exceed each other's budgets and move on to the other workers.

#### Long contexts

The budgets bound the prompts and the starts beside a unary request, but not the contexts of the streams that already run. In `scenarios/tokens/mooncake.yaml`, whose 2% of probes are unary, 624 tokens took 12.9 s, and the request was covered.
That scenario failed P7 by one or two requests in 2 of 3 runs, and in 1 of 2 on `663c033e`; the first late request of each was unary. It is a known issue.

| Long conversations with one unary request a second, four seeds | Late, of 331 | Tokens/s |
|---|---|---|
| No flood; 0.3 and 10 times the capacity | 1; 15; 29 | 151,000; 237,000; 281,000 |
| Tenfold, and 1, 2 or 3 workers get no large best-effort prompt (`experiments/unary-workers.patch`) | 20, 24, 11 | 272,000; 269,000; 261,000 |

Preempting the best-effort streams beside a unary request was [built and undone](bugs/long-contexts-delay-unary-requests.md).

### Placement by unread prompts

| Option, long conversations, three seeds | Slow streams, of 3,800 | First-token p99, s |
|---|---|---|
| Before | 17 | 3.52 |
| The leader adds a worker's unread prompts to its load | 9 | 3.35 |
| The worker rejects a prompt that its streams' credits do not cover now | 109, and 58 late | 6.03 |
| It rejects one that they do not cover after its longest wait | 4, and 2 late | 3.00 |
| **The second and the fourth** | 4 | 3.03 |

On six other seeds the gain was smaller: 38 to 25 slow streams of 7,360, and 3.66 to 3.31 s, at the same throughput.

## Real clusters

`scenarios/tokens/azure.yaml` and `mooncake.yaml` passed once each, with every covered request on time; before, Mooncake had 94% on time and 93% at its rate.

`conversations.yaml` at half its size, with 150 best-effort requests a second (2.3 times the declared capacity) and 15 tokens a second. Three runs each, without steal:

| | Late, of 1,170 | P10 | Completions/s when warm |
|---|---|---|---|
| `e462edc2` | 133 to 193 | 124 to 144 streams too slow | 46 to 48 in two runs |
| Budgets | 3, 1, 2 | Passes | 59 to 66 in two runs |
| **An unmeasured size counts three times its estimate for its own wait** | 0, 0, 0 | Passes | 63 to 68 |

One run with ten times the declared capacity also passed, with every covered request on time. The last two rows also have the placement by prefix, which doubled the cached tokens to 10%, so the gain in completions is not the budgets' alone. The late requests of the second row came in the first 8 s, and had waited half their deadline on an estimate from shorter prompts.

## Cost

About 280 lines. Under the flood, a quarter of the admitted best-effort requests time out, mostly long ones, since shorter prompts overtake them; that was 37% before the leader learned how many prompts a worker can hold. At 63% load it is 1 to 3%.
A cached prompt waits for the credit of an uncached one. No real accelerator was measured, and no throttled priority queue was compared.
