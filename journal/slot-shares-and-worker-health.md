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

## The onset of a slowdown

`slow-workers.yaml` failed P7 in three of five runs. Its three contracts may lose 9, 4 and 3 requests. `BenchmarkSlowdownOnset` is the same
case in virtual time. Each row is 600 to 1,200 seeds, so a failure rate is good to about ±0.7 points.

| Placement of a conforming job | Late for each onset | Failed runs |
|---|---|---|
| Avoid a worker with a job past its p99 | 11.6 | 42% |
| Least odds: time since the last proof × evidence from the ages of running jobs | 8.0 | 19% |
| Time since the last proof, and the contract's exposure, without the evidence | 12.9 | 34% |
| Odds and exposure, 8 candidates | 9.4 | 9% |
| With 16 candidates, and odds shared among the workers of an address | 8.0 to 8.5 | 3.5 to 5% |
| **With exposure that decays with age, weighted by how likely the job is to be late** | 7.8 | 2.4%; 3.3% on 1,000 fresh seeds |

- The odds lower the mean but pile jobs on a few workers. P7 counts by contract, so the variance matters as much, and the exposure term removes it.
- About 60 other settings gained nothing beyond noise. A nearly strict round robin for each contract ignores the evidence: 27%.
- Sending small jobs to the least recently tested workers gained about 0.5 requests, but overrides every proposal. Not kept.
- It costs the baseline policy 6% of its population p99 (229 to 243 ms) and the learner 3% (157 to 161 ms) in `comparison.yaml`, because conforming
  jobs now take the fast workers.
- On real clusters: 2 of 23 runs failed, with about 9 late requests a run. In the three runs inspected, all started within 57 ms of the first slowed one.

**The bound.** 6.3 of the 7.8 start before any slowed job would have ended on a healthy worker. Until then a slow and a healthy worker look the
same to the guard and to the agent, so no rule that uses only the jobs' ends can save them. A check in the agent would save one commit, about 0.6 requests. Two
earlier signs were rejected without a trial:

- Token times of unary requests. The simulator has them; a real server gives them only if the agent streams and reassembles every response
  (see [worker-hang-detection.md](worker-hang-detection.md)). Using them in the simulator alone would pass the scenario and help nobody.
- One-token probes every 10 ms would double a server's request count. They also gain only because the simulator slows just the jobs that start
  later. On real hardware the running jobs slow down too, and are lost either way.

## The worker's own view

The first of those two rejections was wrong in one respect: streams show their tokens on every server, and a plain unary request can be rebuilt from a stream in
150 lines. With llama.cpp the rebuilt choices and usage equal the unary ones. It is a switch, because other servers were not run. So the worker now learns its own time
to the first token and between tokens, and rejects a conforming job, fenced, while a token is overdue. It reads the counts when a job arrives, which needs no timer.

| Change | Late for each onset, 1 shard / 4 | Failed runs, 1 shard / 4 | Onsets |
|---|---|---|---|
| Before | 7.8 / not counted | 3% / 54% | 1,000 and 300 |
| The worker rejects while a token is 1.5 times overdue | 4.4 / 6.1 | 0 / 35% | 240 |
| Shards own stripes of the workers ([allotments.md](allotments.md#stripes-and-early-rejection)) | 4.4 / 4.6 | 0 / 3.4% | 640 |
| Such a rejection counts as slowness for one deadline, which skips the tier | 4.4 / 3.6 | 0 / 0.1% | 960 |
| **Twice the weight on a contract's exposure** | 4.2 / 3.4 | 0 / 0 | 960 |
| The same on fresh seeds | 4.1 / 3.5 | 0 / 0.1% | 1,000 |

Before the fourth row, the only free slots of a shard were often on the slow workers, and a job used up its three rejections among them.

**The late requests**, for each onset with one shard and visible tokens:

| Class | Count | Removable |
|---|---|---|
| Already running at the onset | 0 | The simulator slows only jobs that start later. On real hardware they are lost |
| The first job to start on a slowed worker | 1.8 | No: the worker has shown nothing |
| Started before that job's first token was due, 10 ms later | 1.7 | Only by delaying jobs |
| Started later; in a sample, within the 5 ms margin for noise | 0.6 | Only with more false rejections |
| Started after a sign existed on another shard | 0 | The worker sees all shards |

**The bound.** The onset is unannounced, so a policy that never reruns a job loses each vulnerable job that is the first on a slowed worker, unless another job probes just before it. 47% of this
scenario's jobs are vulnerable, which gives 4 × 0.47 = 1.9. Without added delay it also loses those of the next 10 ms: 4 × 32/s × 10 ms = 1.3. Together that is 3.2, against 4.1 reached, where
the contracts may lose 9, 4 and 3. With hidden tokens the 10 ms become an execution time, and 7.6 of 8.0 precede any sign on their worker. One real run was inspected: its 8 late jobs started within 11 ms of the
first slowed one, and 3 of them were the first on their worker.

Holding each job until the previous one on its worker has a token would remove the second class. It would add up to 10 ms to half of all jobs at all times, so it was not built.

What it costs:

- Healthy workers rejected about 0.2% of conforming jobs with σ = 0.8, each for one commit.
- When every worker slows 1.7 times at once, the rejections are useless: late jobs rose by 0 to 32% in four setups.
- With stripes, every shard probes a slow worker, and a small contract's jobs were used as often as a large one's: 6 of 20 seeds failed. A probe now waits for a job that fits the deadline at the measured speed.

**Long prefills.** One request with an 800 ms prefill made a healthy worker reject 29% of a contract's requests in the black-box check.
The table has the late requests in 24 onsets of a real slowdown; the test allows fewer than 120.

| While an earlier stream is on time | 1 shard | 4 shards |
|---|---|---|
| Overdue jobs of two tenants are needed, and a job is rejected as slow at most once | 153 | 165 |
| One tenant's job also counts, up to 4 times the usual time to its first token | 107 | 97 |
| **The same, and a job is rejected as slow at most once** | 114 | 106 |

The first row fails because an onset looks like a long prefill. The last costs a few late requests, but bounds the resent bodies.

## Two demotions that the black-box check found

- A new leader's first tick measured the time since 0. Any contract with more restored jobs than its share got its full debt at once, and lost its burst allowance until the cost model was trained.
- A reordered burst got the doubled allowance only for the reordered jobs. The next job in order was demoted, and waited behind the rest of the burst. That cause was inferred from two tickets and reproduced in a unit test.

## Waiting behind long conforming jobs

With a 25 ms commit, the contract that turns to 10 s requests still made others late in 7 of 20 seeds. Those jobs were queued on a worker behind conforming
jobs, most of them long, for up to 290 ms: their `MaxWait` included a preemption that had no victim.

| Change | Seeds that fail |
|---|---|
| Avoid workers with many jobs without `max_tokens`, among 6; no longer wait for a victim than the job's own time allows | 1 of 30 |
| No preemption, and a short `MaxWait`, if the shard knows of no victim | 5 of 80, and it broke four shards, whose victims are unknown |
| **An early preemption and a short `MaxWait`; avoid a worker that has just rejected a job** | 0 of 80 |

Skipping a whole tier when its best worker had just rejected a job made four shards over ten times worse: the next tier is worse still.

## Conformance in arrival order

The token bucket took requests in decision order. In a black-box run, three of the first 13 arrivals of a burst reached the leader after 27 later
ones, and waited 920 ms as borrowed. The same flaw denied a token to every paced request that was more than `burst` ÷ `floor_rps` older than those already decided.

The bucket now keeps at least a second of grants, and judges a request by the earlier arrivals alone. A verdict is never revoked, so a reordered burst marks
more than `burst` requests; the scheduler bounds their slots at twice the allowance. Ordering every request cost 1.3 µs with 640 gateways. Ordering only
when the bucket may be empty costs 17 to 24 ns (`BenchmarkTakeToken`, a busy machine); a contract that keeps its bucket empty still pays for the ordering.

It is not exact in one case. While the bucket is empty, a late arrival can shift which of the following requests fit, by less than one token, and
those that were already denied stay so.

A burst was also demoted if the pool's cost model expected it to exceed the deadline, which other tenants' slow requests of the same size can cause:
9 of 30 requests kept their priority. Now the contract's own mean, scaled to the request's size, must agree. Before a contract's first completion
under a leader, the pool's model still decides.

## Cost

`BenchmarkSubmitAndFinish`, 4,000 uniformly drawn tenants, on a 32-core machine shared with other builds (load average 15 to 25):

| Workers | 70% load | 120% load (every best-effort job queues) |
|---|---|---|
| 2,000 | 0.6 to 0.7 µs | 1.4 to 1.5 µs |
| 20,000 | 0.8 to 0.9 µs | 2.8 to 3.0 µs |

The aim was 0.3 µs. The profile is flat, and its top lines are the first touches of a flow, a worker or a job: cache misses.
Shrinking the flow to two cache lines, ordering the worker's fields and replacing a map with a table took 15 to 30% off together.
Only the learner's feed allocates, 175 bytes a job in two allocations a batch.
