# Headroom or preemption

## Problem

Floors sum to half of the capacity and are often idle. Lending those slots doubles the useful work, but a conforming request has
only a third of its deadline to get one back. Queue order alone does nothing against running 30 s jobs.

## Options

All three are `dispatch.Config.Reclaim`; they differ by three conditions, so the losers need no code under `experiments/`. The
product always uses the mix.

- **Headroom**: never preempt. Lend the reserve only to jobs predicted to end within the slack.
- **Preemption**: lend every slot, and preempt as late as the deadline allows.
- **Mix**: preemption, with 2 to 3% of the slots kept free and long jobs kept out of the recent conforming peak.

`BenchmarkReclaim` (simulated, virtual time) has 256 slots that cancel in 20 ms; four contracts that alternate between their floors
and a tenth; 30 Zipf tenants with bursts and lognormal sizes with a 2 to 20 s tail; and one tenant of 8 s jobs. The traffic is
synthetic, shaped like published traces; no recorded trace was replayed. Means of three 60 s runs with about 52,000 covered requests
each, on seeds that the tests do not use (the choices below were still made by looking at these runs).

| Commit | Policy | Late | Useful | Wasted | Preempted | Added p99, conforming |
|---|---|---|---|---|---|---|
| 3 ms | Headroom | 0 | 65.1% | 0 | 0 | 7 ms |
| 3 ms | Preemption | 0 | 92.2% | 6.5% | 842 | 113 ms |
| 3 ms | **Mix** | 0 | 96.0% | 0.8% | 42 | 57 ms |
| 25 ms | Headroom | 0 | 43.4% | 0 | 0 | 50 ms |
| 25 ms | Preemption | 0.3 | 82.3% | 14.3% | 3,441 | 137 ms |
| 25 ms | **Mix** | 0.3 | 85.9% | 8.2% | 1,613 | 117 ms |

All keep P7. The mix beats preemption on every other column, and headroom cannot approach T7's 90%. Headroom remains the only
choice for workers that cannot cancel in time, and it has by far the best added latency.

## What each part of the mix gains

Useful / wasted work, with one part removed:

| Removed | 3 ms | 25 ms | Added p99 |
|---|---|---|---|
| Nothing | 96.0 / 0.8 | 85.9 / 8.2 | 57, 117 ms |
| The wait before preempting | 83.1 / 13.5 | 69.1 / 22.3 | 26, 69 ms |
| A longer wait for requests predicted to be small | 94.8 / 2.0 | 75.2 / 17.8 | 49, 85 ms |
| The free slots | 92.5 / 5.9 | 82.8 / 13.1 | 111, 135 ms |
| The limit on long jobs | 95.9 / 0.9 | 85.0 / 9.4 | 57, 118 ms |
| The worker-side queue | 95.4 / 0.6 | 82.6 / 1.2 | 46, 66 ms |

## Wrong guesses

- The limit on long jobs was expected to be the heart of the mix. The few free slots matter far more. The limit stays because it
  also leaves slots to light tenants when one tenant fills an idle cluster with long jobs.
- Victims are the most recently started jobs, which was meant to minimize waste. Those are also the short jobs of light tenants: with
  a 25 ms commit only 78 to 93% of them completed. Waiting longer for small requests, and steering conforming jobs away from workers
  that run light tenants' jobs, brought each to 95% on the tests' seed; on others a single tenant still falls to 94.8%.
- Preempting at once whenever long jobs exceeded their limit raised waste from 0.6% to 2.5%: the limit follows a noisy peak. It is now
  immediate only on a worker where nothing is about to end.
- With a 25 ms commit the worker-side queue causes most of the waste, because no slot ever becomes free. Suspending it while waste
  exceeded 1% gave 85.6 / 6.5 here, and cut a flood of 10 s jobs from 95% to 83% useful. Reverted.

## Waiting at the leader

The figures above precede this change. A conforming job that found no free slot went to one full worker, and waited for one of its 8 jobs
to end. The pool as a whole ends a job 16 to 256 times as often. So the job now waits at the leader for a quarter of its slack, at most
20 ms, and workers' queues are not refilled meanwhile. Useful work / added p99 under a flood of short jobs, simulated on seed 1:

| Variant | 128 slots, 3 ms commit | 256, 3 ms | 256, 6 ms | 2,048, 6 ms | 256, 25 ms |
|---|---|---|---|---|---|
| Before | 95.4% / 24 ms | 95.8 / 20 | 96.3 / 40 | 96.6 / 40 | 96.5 / 88 |
| Wait | 95.5 / 12 | 95.8 / 9 | 95.3 / 21 | 95.2 / 16 | 81.9 / 80 |
| Wait, no free slots kept | 97.2 / 15 | 97.2 / 12 | 95.3 / 21 | 95.2 / 16 | 82.0 / 81 |
| Wait, free slots also kept at a longer commit | 95.5 / 11 | 95.8 / 9 | 94.4 / 18 | 94.1 / 13 | 81.8 / 78 |
| **The same up to a commit of 13% of a job, with half the free slots** | 96.1 / 12 | 96.7 / 10 | 95.0 / 19 | 94.9 / 15 | 96.6 / 88 |

On a real cluster (`flood.yaml`, second and third phase) the added p99 went from 55 and 67 ms to 32 and 39 ms, at the same useful work.

- With a 25 ms commit the wait costs 15 points of useful work for 8 ms, so it is off there.
- The wait removed the preemptions that kept long borrowed jobs within their limit, and light tenants completed as little as 59%. It is
  now off while that limit is exceeded. On bursty floors that gives back most of the gain: 46 ms before, 22 ms with the wait, 34 to 49 ms now.
- Conforming jobs had been the probes that exposed a full, hung worker. A worker now also counts as hung when it is full and
  every job on it is overdue.
