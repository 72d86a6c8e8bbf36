# Slot shares, fair shares and worker health

All figures are simulated in virtual time (`internal/guard/dispatch`), except the costs at the end.

## Slot shares

A conforming job cannot be preempted, so a contract must not hold more than its share for long; yet the default `burst` is about as
large as the share. The scheduler counts assigned jobs, grants the burst only to jobs expected to end by the deadline, and withdraws
it after one burst's slot-seconds of debt.

- First version: the count included jobs in transit and in workers' queues. Beside a contract of 10 s requests, the waits inflated
  innocent contracts' counts, which demoted their jobs, which were then preempted: 97.6 to 98.6% on time. The share now grows by the
  flow's own measured transit and queue time.
- A cap on the allowance of jobs of unknown length, proportional to the unreserved slots, was below the Poisson fluctuation of small
  contracts. Only other seeds than the tests' showed it (99.5 to 99.9%), on workers that cannot cancel.
- In its first 100 ms, a contract of 10 s requests without `max_tokens` cannot be told from a step to the floor, and it kept the extra
  slots that it got. With floors of 75% and a 25 ms commit, that left others 99.5 to 99.8% on time in four of seven seeds.
- Granting the allowance only while the contract's jobs complete fixed those seeds, but not a contract that sends short requests first
  (99.2%), and it made an honest step without `max_tokens` late on workers that cannot cancel (99.3%). Reverted.
- Such jobs now carry `DemoteAfter`: past it, the worker may preempt them and the leader counts them as borrowed. On workers that can
  cancel, six of seven seeds then pass both cases, and the seventh has 4 late of about 12,600. Workers that cannot cancel have no remedy.

## Fair shares

Virtual-time fair queuing needs a cost estimate before the job runs, and a tenant with underestimated long jobs takes every slot
before the first correction. It was not built. The key is instead the slots held now plus recent slot time, over the weight.

- Charging slot time at completion, capped at 1 s, gave a tenant of 2 s jobs over 20% more than its share. It is now integrated
  while the job runs.
- "Light" was first defined against the weight of the tenants with queued jobs. A tenant that the learner refuses has none, looked
  light, and was admitted against correct advice. The level is now the usage-weighted mean of usage.
- A refusal by the learner first carried no shedding hint: 28,000 logged refusals against 2,000 without a learner.

## Worker health

A worker is slow by its smoothed log ratio to a cost model, against the lower tercile of its peers. The smoothing adapts to the
measured noise; with σ = 0.8 the pool still did 96% useful work.

- Watching only the earliest due job missed a hung, full worker: that job was a queued one, and its rejection cleared the timer. A
  conforming job rejected where a slot was promised is now evidence by itself.
- An adversary that picks the worst accepted proposal found two holes: packing conforming jobs on full workers, and workers twice as
  slow, below the threshold. Proposals for assured jobs now need a free slot, and a lagging worker gets only jobs that fit the deadline.
- A hotspot passes every check in fallback, because its worker is not overloaded while nobody follows it. It relapses once or twice
  until the probation outlasts it. Modelling the load that it would cause was rejected: an honest learner would fail that too.
- Requests were late on a worker at half speed when a heavy tail came on top. A lagging worker now gets only jobs that fit half of the
  deadline, not two thirds.
- A fivefold slowdown shows in a completion only after 300 ms. A short job that outlasts its p99 shows it after about 100 ms, and now
  steers conforming jobs away: 13.8 late requests for each onset became 11.2 (mean of 40 seeds, 4 of 16 workers, 800 assured requests/s).
  Most of the rest start before any job is overdue, and at-most-once forbids a second run. Making that sign skip a tier was rejected
  without a trial: one paused gateway has an overdue job on every worker.

## Cost

`BenchmarkSubmitAndFinish`, 4,000 uniformly drawn tenants, on a 32-core machine shared with other builds (load average 15 to 25):

| Workers | 70% load | 120% load (every best-effort job queues) |
|---|---|---|
| 2,000 | 0.6 to 0.7 µs | 1.4 to 1.5 µs |
| 20,000 | 0.8 to 0.9 µs | 2.8 to 3.0 µs |

The aim was 0.3 µs. The profile is flat, and its top lines are the first touches of a flow, a worker or a job: cache misses.
Shrinking the flow to two cache lines, ordering the worker's fields and replacing a map with a table took 15 to 30% off together.
Only the learner's feed allocates, 175 bytes a job in two allocations a batch.
