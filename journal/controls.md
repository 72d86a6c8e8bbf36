# How the controls run

## Problem

The designs that should fail must not be reachable from the product, yet the checker that judges the product must judge them, and one
of them needs 180,000 requests/s over 64 gateways.

## Options

| Option | Cost |
|---|---|
| Real clusters of a second binary | The gateway and the worker obey only a guard's committed assignment, so each control needs seams in the product. 49 runs of 20 s take 20 minutes on quiet cores. Not built |
| Virtual time with its own counts of misses | Fast, but the verdict would not be the checker's. `experiments/routing` does this, for latency only |
| **Virtual time that writes the checker's files** | About a minute. It reuses the scenario files, the load schedule, admission, the scheduler, the worker and the learner |

There is no audit export, so P2 to P6 are judged from the clients' and workers' records alone. `scenarios/learner/faults.yaml` runs the
guarded column's faults on a real cluster. The scheduler was tuned on seed 1; the docs report seeds 201 to 203.

## Findings

- Stale counts overcommit by 8,937 a window, against the estimate of 180,000 × 50 ms = 9,000. A gateway knows its own share, which
  makes the expectation 63/64 of that.
- A miscalibrated learner does no harm here without the guard, unlike in the literature: labelled requests preempt on their worker, and
  the admitter's predictions only decide best-effort refusals. A weaker control would have looked better for the guard.
- The guard is not free when the learner is wrong only in its labels. `mislabel` and `miscalibrate` route well, yet trigger the fallback,
  which gives up the learner's 31% of p99. A switch for each signal would keep it; it was not built.
- The guard's cost in goodput first read 7.4%. That counted output tokens, including the backlog that the unguarded workers finish after
  the load ends. Counting only within the phase, with half the free slots, gave 5.4%. Output tokens alone also depend on which
  requests are admitted. Weighted with prompt tokens as the simulator charges them, the cost is 2.4%, which matches the slot time (96 against 98%).

## The missing `learner_mode` records

The log had them. `audit export --model` dropped every record without a model, and `bench` always exports with that filter.

## A stall that the learner's runs exposed

Most runs of `unequal.yaml` have one second with an added p99 of 70 to 150 ms, next to the learner's kill. The kill is a coincidence: the late
tickets are numbered near 65,536, where the request ID table grows. Growing it to its full size at 4,096 entries removed that stall in three
runs, and two of them had one of 58 and 94 ms near ticket 4,300 instead. Reverted; the table should grow in chunks.
