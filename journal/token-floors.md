# Token floors

## Problem

A floor in requests says nothing about an LLM's work: the Mooncake conversation trace has prompts from under 1,000 to over 100,000 tokens. On it, P7 covered 48% of the assured requests.
A request's cost is known only at its outcome, minutes after the window in which it is admitted, and perhaps on another shard.

## Design

- **One rule.** A window has a carry, an offered and an assured cost. A request is in-floor while min(carry + floor, burst) exceeds the offered cost, and reserved while the same with the reservation exceeds the assured cost.
  A request floor has costs of 1, no carry and a burst equal to its floor, which is the old rule. So old entries need no second code path. Costs are integers, in thousandths of a weighted token.
- **The balance is kept for each window**, in the ring that request floors already had. A charge recomputes the later carries.
- **One pool, two units.** Each declared capacity describes the whole pool, so floors fit while the two fractions sum to at most 1. A shortfall scales both units by one factor.
- **Starts and ends are plans.** Control commits one 4 s ahead, so no reader of a plan compares times, and the trusted rules have no line for them.
- **A move passes the balance in its redirects**, with each former owner's open count and the cumulative cost of its outcomes.

## Options

| Question | Rejected | Why |
|---|---|---|
| Where the balance lives | One number, advanced to the latest window | After an election, the attempts of several windows arrive in any order, and the cap discards the earlier windows' gains. `TestLateDecisionUsesTheBalanceOfItsWindow` has four such windows, of which one number would admit one |
| Shortfall | A second balance for the reservation | It stays lower after capacity returns, and so reports a shortfall that has ended |
| | Scaling the stored burst | A worker's restart would erase the savings. Only their use is scaled |
| Mixed units | Converting token floors to requests in the plan | A pool of 16 requests/s rounds a small floor up by a sixteenth of the pool. Only displays convert |
| Estimate | The prompt at the input weight, or an expected output | Neither is a lower bound, so a tenant within its floor could be refused. Refunds would also reopen a window in which gateways already shed |
| Outcomes after a move | Forgiving them | Each move would give `max_concurrency` requests for their estimates |
| | Reporting them through the control log | Each outcome would be a plans version, and the open count would be a control step late |
| Default `max_concurrency` | The slot share, or 1.25 times it | Poisson arrivals exceed a small share about half of the time. It is now what the scheduler protects |

The default burst comes from an offline replay of the traces through the rule, with the whole trace as one tenant. The table has the in-floor share of requests at 70% and 90% of the floor:

| Burst, in seconds of the floor | 1 | 3 | **10** | 60 |
|---|---|---|---|---|
| Mooncake conversation | 89, 78 | 99, 91 | 100, 99.9 | 100, 100 |
| Azure conversation | 94, 83 | 99.9, 96 | 100, 99.1 | 100, 100 |
| Azure code | 40, 33 | 48, 38 | 60, 49 | 87, 74 |

The code trace's bursts last minutes, and need a stated `burst`. A default of 60 s would let every tenant hold its whole concurrency for minutes.

## What failed

Three errors were in the move.

1. The new owner first adopted the balance once for each period of ownership, and then charged one sum of the former owners' outcomes. A shard that had decided nothing could so hand back a fresh balance (found by reasoning),
   and a shard to which the tenant returned lost its own outcomes (found by comparing three ledgers with one). Now the balance with the latest decision wins, and the sums are kept by shard, which makes the merge idempotent.
2. A shard to which the tenant was returning passed on no open count: 4 of 150 simulated runs exceeded `max_concurrency`.
3. A request that raced with two moves passed one shard twice, and its open tickets counted twice: 1 of 300 runs refused an in-floor request.

A pending decrease first held the higher rate in each unit, although a shard uses one plan at a time. An exchange between a request floor and a token floor then waited for its own shard,
and in 1 of 4,000 runs a leader's loss delayed it past its first window. It now holds the plan that takes more of the pool.

`dev` also waited forever for a contract that starts later.

An unbilled cancellation first cost only its estimate, so a tenant could have prompts read at a tenth of their weight. It now costs its prompt.

The checker passed its planted histories, and still missed a product that overcharged by 10%. It had taken the largest possible prompt for most tickets. With the execution's prompt, it finds 10% in either direction.

## Limits

- Former owners are asked for `request_timeout`, and at least 10 minutes. The debt of a tenant that sends nothing in that time after a move is forgiven.
- The new owner charges a former one's outcome in the window of the tenant's next request. If the balance is full by then, the idle windows pay for it.
- A gateway cannot know whether a request that got `guard_unavailable` was in-floor, so such requests count as `floor_unknown`, which has its own alert.

## Results

The cluster and its generator shared 3 cores, with other runs.

| Run | Result |
|---|---|
| `scenarios/tokens/azure.yaml` | 3 of 3 pass P1 to P10. P7 covers all of about 2,660 assured requests |
| `scenarios/tokens/mooncake.yaml` | 3 of 3 pass P1 to P10. P7 covers 98% of about 770; the others are prompts that take over two thirds of the deadline |
| The same before the prompt budgets | P7 and P10 fail: 96% of the covered requests are on time, and at least 7% of the streams are slow |
| Both with a few unary requests | P7 fails, because a full batch slows their steps. These scenarios stream, except for their probes, which [can still be late](prompt-budgets.md#long-contexts) |
| `scenarios/tokens/faults.yaml` | 2 of 2 pass, with five moves, lost nodes and a shortfall |
| The Mooncake scenario that had 48% coverage, with its floors in tokens | All 4,320 requests are assured and conform. With its deadline of 3 s, P7 covers 70%: the rest need over 2 s on an idle worker. With 12 s it covers 93%. Each was run twice. At `50f9b303`: 69% and 93%, with every covered request on time. Coverage is a property of the request and the idle server, so no scheduler changes it |
| The simulation, 4,000 seeds with 19,800 moves | No decision differs from the reference, which knew the exact balance for 234,000 of them |

## Cost

- About 2,000 lines of product code were added and 630 deleted, and 1,650 of tests and tools added. The trusted rules grew by about 150 lines.
- `BenchmarkStages` with request floors at 192,000 requests/s, in three alternating runs on a busy machine: deciding took 3,457, 3,124 and 2,557 ns before and 3,582, 3,374 and 2,468 after; applying took 1,238, 1,104 and 942, and 1,307, 1,201 and 911.
  The log is unchanged, at 49 bytes a request. An account has about 330 more bytes.
- For 10 minutes after its move, each request of a contract with a `max_concurrency` takes one more round trip, and needs a replica of the former shard.

## A `max_concurrency` needs slots

`apply` only warned, and only if the sum of `max_concurrency` exceeded all slots. With 24 stated and 11 protected, a tenant within its limits had 4 of 92 streams preempted and 5 time out.
Making the excess wait would have turned the preemptions into timeouts beside idle slots, so `apply` refuses it instead. A default was itself scaled a second time beside request floors, which that check would have refused: margins are now scaled before they are capped.
After a loss of workers, or with several sequences a request, the excess is a [burst](protected-bursts.md).
