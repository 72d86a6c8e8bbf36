# No request waits for the learner

Figures are measured on 4 cores of a shared virtual machine, with under 1% steal. `a / b` is p50 / p99 in ms.

## Problem

Each step with attempts waited for the learner, and a request passes two steps. That cost 0.5 ms with idle cores and 2.0 to 2.6 ms on busy ones. A learner that answered
just within its budget delayed a request by more than that budget. [learner-hop.md](learner-hop.md) has the earlier design; its program and client are in `experiments/learnerhop`.

The roofline is no wait at all. The question was how much of the learner's gain survives.

## Options

| Design | How |
|---|---|
| Blocking | The released one |
| Overlap, [experiments/learner-overlap.patch](../experiments/learner-overlap.patch) on `9ff12a05` | The call starts when a step takes its input. It overlaps the archive lookup, the pacing delay and the previous step, and deciding takes whatever has arrived |
| **Standing proposals** | A request gets the answer to the latest requests like it, and its own answer serves the next ones |
| A table that the learner publishes | Not built. It needs a second protocol, beside the one that released learners speak |
| Overlap with the admission's commit | Not built. The assignment would need a commit of its own, which costs more than the learner |

`scenarios/learner/unequal.yaml`, three alternated runs. The learner is killed for the last phase, whose population p99 was 302 to 325 ms. † marks runs beside a test suite on the same cores.

| | Requests with a proposal | Population p99, ms | Added, learner alive | Added p50, learner dead | Learner's CPU µs a request |
|---|---|---|---|---|---|
| Blocking | 80† to 100% | 219†, 195, 191 | 22.5† / 48, 8.6 / 16, 8.9 / 17 | 16.7†, 7.5, 8.1 | 12† to 15 |
| Overlap | 0 to 6% | 324†, 378, 301 | 19.2† / 95, 8.7 / 170, 8.9 / 19 | 17.9†, 8.0, 8.2 | 11† to 16 |
| Standing | 100% | 200, 203, 194 | 8.0 / 16, 8.3 / 15, 8.0 / 14 | 7.9, 8.0, 7.5 | 6 to 7 |

Overlap has no gain left: nothing on the path lasts as long as a call, and with idle cores a step no longer has a pacing delay. Standing proposals cut the p99 by 34 to 36%, against 37 to 38%.

## Design

The protocol is unchanged. The learner still sees every request once, in a message every 5 ms, so it can count a contract's floor. That halves its CPU time, since a message costs as much as 100 rows.

- **Two keys.** One entry for each tenant and size would be 12,000 at the peak, and the rare large requests, which make the tail, would have the oldest answers. So class and admission come from the
  tenant's entry, and workers and prediction from the size class's. `getPlacementKey` is where a further feature goes.
- **Probes** renew placements and unusual admissions every 50 ms. Otherwise a contract above its floor would begin each window with the last one's label.
- **Defaults** for each model exist before any request, so the first one has a proposal.
- **An answer's workers serve three requests.** The rest of a burst uses the baseline policy, instead of filling those workers and counting as the learner's error.
- The goroutine that prepares steps owns the table, so no request waits for a lock that a descheduled sender holds.

Deleted: the budget, the breaker, the row limit, the precise wait, the sharing of a batch among learners, and the steps that committed outcomes ahead of a call.

## Cost

- A proposal is no longer about the very request. A learner cannot use a feature that neither key has, and a fault shows one call later.
- About 2 points of the p99 gain.
- At 300,000 requests/s, 99% of the requests now have a proposal instead of 19%, and the deciding goroutine checks each: about 4% of its time at the peak.
- Two map lookups a request in the preparing stage, whose mean at the peak still fell from 1.7 to 0.6 ms.
