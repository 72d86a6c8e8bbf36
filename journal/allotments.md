# Dividing a model's slots among shards

## Problem

A shard leader knows only its own tickets. If every shard used every worker, each would see a worker as free that the
others had filled. If each keeps a fixed part, idle floors and quiet shards waste theirs. T7 and P7 must hold as with one
shard. No count is at stake: reservations are global, and a worker enforces its own slots.

## Options

| Option | Built | Result |
|---|---|---|
| Equal fixed parts | `-fixed-allotments` in the dispatch tests | Fails: see the table |
| Each shard's full reserve, then the rest in proportion to best-effort demand | The first release | Replaced after reading it, not measured: an idle floor was never lent to another shard, a flood outweighed light tenants elsewhere, one contract's backlog counted as assured, and every report moved every boundary |
| Present need by priority, max-min fairness over tenants, and overflow of conforming jobs to other shards' workers | Chosen | |

Simulated: the real schedulers, allotment rule and worker state machine in virtual time. 32 workers of 8 slots, a 3 ms commit,
floors of half the capacity unless stated, seed 1. Each cell is useful work, then late covered requests.

| Load | 1 shard | 4, fixed parts | 4, chosen |
|---|---|---|---|
| Overload on every shard | 96%, 0 | 97%, 0 | 96%, 0 |
| Everything on one shard | 96%, 0 | 46%, 0; light tenants complete 23% | 95%, 0 |
| Floors, flood and light tenants on separate shards | 96%, 0 | 71%, 0 | 91%, 0 |
| Idle floors step to full beside another shard's flood | 97%, 0 | 46%, 0 | 95%, 0 |
| The same with 30 s requests | 68%, 0 | 42%, 0 | 51%, 0 |
| The same, workers cannot cancel, short requests | 79%, 0 | 46%, 179 | 44%, 0 |
| The same, workers cannot cancel, 30 s requests | 54%, 0 | 46%, 174 | 44%, 0 |
| One shard's workers become unreachable (one shard: a quarter of all) | 80%, 0 | 81%, 0 | 78%, 0 |
| Floors equal to the capacity | 97%, 0 | 99%, 0 | 93%, 0 |
| Two workers | 99%, 0 | 100%, 0 | 100%, 0 |

Both 4-shard columns include the overflow. It is why fixed parts miss no deadline on workers that can cancel, so the
overflow gives P7 and the allotments give T7.

One shard costs the same as before. At 180,000 decisions/s on a quiet machine, three alternating runs gave 27,200 to 28,500 decisions per CPU-second
before this rule and 27,500 to 28,600 with it.

## What failed

- **Jobs in transit counted as demand.** With a 25 ms commit, a third of a shard's assigned jobs hold no slot. Useful work with
  separate shards was 78%. Dividing demand by 1 + commit ÷ execution time, together with filling the shard's own worker queues
  before overflowing, gave 91%.
- **A shard without contracts thought that every worker could cancel in time**, because it had no deadline to compare with. It
  filled its part with 30 s requests, the boundary then moved over them, and 5 to 25 of 4,700 requests were late. The first
  guess, too little hysteresis, changed nothing. The shortest deadline is now the model's.
- **Freezing all boundaries while any slot is pinned** kept P7 but left the flood its first few slots: 23% useful work. A move is
  now allowed if the pinned shard's range only grows: 44%.
- **Control shared its three guards with shard 0**, so that shard's outage stopped every shard, and with zones every preferred
  leader was in the first zone.
- **A new leader handed its shard straight back to the paused preferred leader**, and stalled for 450 ms until the transfer timed
  out: `failovers.yaml` had 25 late requests and a longest stall of 493 ms. With a 3 s wait it has none, and 120 ms.

## Workers that cannot cancel

The tests above never had long jobs on a shard with floors while boundaries moved. With `-shards 4` on the one-shard tests, up to 12% of a contract was
late: its shard was handed slots that another's 30 s jobs held, between a report and the move that it caused. A black-box run also had conforming requests wait
300 to 570 ms with a paused worker, because such workers took no overflow.

| Change | Gain, simulated, 3 ms commit unless stated |
|---|---|
| Conforming jobs overflow to rigid workers | 30 late of 335 became 0, with 6 shards, 4 workers, one unreachable and a 10 ms commit |
| A job stops pinning its slot when its remaining time is short; short jobs use other shards' slots up to a limit that follows their wait | Idle floors, 70 ms requests: 79 to 96% with one shard, 44 to 63% with four |
| Refusing a longer job no longer sheds a tenant whose short jobs start at once; shards pool their margins | 63 to 89% with four shards; with 30 s requests, 44 to 53%, against 54% with one |
| Fixed reserved ranges that nothing pins, instead of freezing boundaries | The step into 30 s jobs on four shards: up to 311 late for a contract became at most 1 |

The last change first left a shard whose reserve rounded to no slot stuck after one rejection. The whole-cluster simulation found it.

## P7 with four shards

The latency scenarios with `-shards 4` and seeds 201 to 220, about 2,000 simulated runs. A run fails if a contract is below 99.9%. One shard fails none.

| | Failed runs | Their late requests |
|---|---|---|
| Before | 233 | 1,716 |
| After the four changes below (80d955d) | 33 | 98 |

| Change | Gain, simulated |
|---|---|
| Shards share their verdicts through the catalog, and any shard's best-effort job may probe | Slow and hung workers: 142 failed runs became 1 |
| A conforming job takes its shard's lendable slots before it queues behind others. A dump of the slots showed 16 of 256 idle | A contract that turns to 10 s requests, rigid workers, 25 ms commit: 16 of 16 seeds failed, then none |
| With a short commit, an overflow job preempts early and leaves early | 10 s requests, 3 ms commit: 13 of 80 runs failed, then 1. It costs `few-workers.yaml` 2 points of useful work (99.6 to 97.6%, one run each) |
| No penalty for a foreign worker without a recent proof of health | Long requests, 25 ms commit, 180 runs: 40 failed with 398 late, then 30 with 97 |

Not kept:

- The early preemption with a 25 ms commit too. It failed about as often, and useful work with separate shards fell below 90%.
- Inferring another shard's jobs on a worker from rejections. It halved the late requests but not the failed runs. Inferring them from waits too
  collapsed on rigid workers: 26,730 late.
- Counting old conforming jobs as long, overflowing before the shard's own backlog, and scoring workers by recent waits. None failed fewer runs.

**The onset of a slowdown** is still worse than with one shard, because placement by risk can spread a contract only over its shard's workers.
Of 300 simulated onsets, each with another order of the workers, 9 failed with one shard, 45 with two and 161 with four. On a real cluster with four shards,
`slow-workers.yaml` failed both of two runs, with 8 and 4 late of 3,100 requests of its smallest contract.

| Option, four shards | Failed onsets |
|---|---|
| Give each shard an even part of each machine | 177 of 300. With one fixed order it had seemed to halve the failures |
| Place by risk on other shards' workers too | 102 to 142 of 200, against 141; one order |
| Give each shard a slot or two of every worker | 34 to 38 of 200, against 141; one order. Its effect on useful work and on hang detection was not measured |

## Stripes and early rejection

Both ideas that were left open were built. A **stripe** is one pass of the slot numbering through all workers, so with 8 stripes a shard has a part of every worker. **Early rejection** lets the worker, which
knows all jobs, return a conforming job on arrival unless it expects a slot within 80% of the job's `MaxWait`. Late requests in 8 runs with four shards, floors of 75%:

| 160 workers | 10 s requests, 25 ms commit | 190 ms requests, 25 ms commit | The same, 3 ms, no cancellation |
|---|---|---|---|
| Neither | 80 | 80 | 87 |
| Early rejection | 30 | 22 | 2 |
| 2 stripes | 10 | 15 | 6 |
| 8 stripes | 5 | 7 | 0 |
| Early rejection and 2 stripes | 6 | 7 | 1 |

Stripes multiply the workers that a shard touches, and leave fewer free slots on each for jobs that share a packet. That cost was not measured, so pools of over 512 workers keep one stripe and rely on early rejection.
With 640 workers, no contract failed in 16 runs, which had 103 late requests.

On seeds 801 to 820, 52 of 2,140 four-shard runs failed before, with 80 late requests, and 7 after, with 13. The worst case failed 4 of 48 seeds, against 2 of 48 with one shard. There a contract's jobs cannot be told from honest ones for 300 ms, and conforming jobs fill about 90% of the slots.

- Assuming that a job without `max_tokens` is half done rejected jobs behind healthy ones. It now needs the mean time until it has run for twice that.
- Allowing early rejections for as long as the job could still finish changed nothing.

**Lending on workers that cannot cancel**, idle floors, four shards, simulated useful work:

| Change | 6 ms commit | 15 ms |
|---|---|---|
| Before | 85% | |
| Stripes | 72% | |
| A longer job may start while short ones fill the shard's own slots | 86% | |
| Other shards' slots count as idle up to a wait of a quarter of a job, not a sixteenth | 90% | 53% |
| **A job in such a slot is not assumed to wait its whole `MaxWait` before it runs** | 98% | 88% |

The last was the cause of the gap: each longer job pinned its slot for 250 ms too long. One shard has 90% and 75%. Judging a job as short by its median instead of its p99 gave another 20 points at a 15 ms
commit, but simultaneous bursts of all contracts then failed 7 of 24 seeds at 25 ms, against 2. Not kept.

## Left open

Pools of over 512 workers now have an explicit owner for each worker: see [worker-cells.md](worker-cells.md).
