# One scheduler, and health that no tenant controls

Figures are simulated in virtual time (`internal/guard/dispatch`) unless they name a real cluster. The last commit with `risk.go`,
`lateness.go`, the `hung` and `failing` states and `experiments/routing` is `7556707`; with the reclaim modes, `05e2e58`.

## The problem

The guard took tenants' requests as evidence about workers. Five failures in a row made a worker `failing`, and one overdue job made it `hung`.
Both were quarantines. With four workers, a best-effort tenant whose requests got 500 made 541 of 1,057 requests of an assured step late, and one
that understated `max_tokens` made 848 late. A finished job of 128,000 tokens disabled the hang check, because the latest due time never fell.
Placement by risk, on which P7 beside slow workers was tuned, was off above 128 workers.

## Health

| Option | Result |
|---|---|
| Two tenants must agree before a worker is suspected | Not built: two tenants with images agree, and a pool with one tenant never finds a slow worker |
| No check in the guard; the worker rejects while a unary job is overdue | Not built: a threshold early enough to help would reject an estimated 1% of conforming jobs, each for a commit, and so raise the p99. A false alarm in the guard costs nothing |
| A bias for each tenant in the cost model | Not built: it cannot be told from a slowdown of the whole pool, and does not cover rare outliers |
| **One state, `slow`, which only orders workers, and never takes the floors' reserve; samples weighted by their tenant's variance** | P7 holds beside each of six kinds of misbehaving tenant. The tests of slow and hung workers keep their limits |

A hang is now an extreme slowdown. It is read from the open jobs alone, so no finished job can affect it, and the timers go to the jobs that are due
first. A job without `max_tokens` is not timed: its length says nothing, and the agent's probe finds a real hang.

## Spreading

Risk was a product of odds, evidence, exposure and vulnerability, with ten constants and a pass over all workers each millisecond. It is now a sum of four
terms for 16 sampled workers. It applies by the contract's size, because only a small contract's few allowed losses depend on chance.
Onsets of `slow-workers.yaml` with hidden tokens; each row has 900 to 2,400 seeds, so a rate is good to about ±0.7 points.

| Placement | Late for each onset | Failed runs |
|---|---|---|
| Only avoid a worker with an overdue job | 11.4 | 41% |
| Risk, as released | 8.0 | 2.6 to 3.3% |
| The sum, each worker by itself | 8.5 | 7.1% |
| With the signs of a neighbour at the same address; 4, 8 and **16** candidates | 8.1, 7.5, 7.5 | 7.1, 4.1, 3.6 to 4.1% |
| Without the time since the last normal completion | 8.2 | 4.7% |
| Short jobs go to the least recently tested workers | 7.8 to 8.0 | 3.6 to 4.4% |

About 70 settings stayed at or above 3.4%. Of 7.6 late jobs, 7.3 start before any job on their worker could be overdue, so only tokens can do much better:
with them, 0 of 1,000 runs fail. All 12 runs on a real cluster passed with hidden tokens. The neighbour helps only where workers share a process.

On 2,000 workers, a quarter of which turn slow, contracts of 250 requests/s lose 7.0 requests for each 1,000/s, against 14.0 before. Large ones lose 13.4, as before.

## What each rule gains

Each was switched off by itself over 357 runs of the package's scenarios, and the doubtful ones together over 1,164 more.

| Rule | Without it | Kept |
|---|---|---|
| Matching the speed of a proposed worker outside the subset | The learner's p99 is the same, 512 ms | No |
| Another tier order after a lost assignment; later preemption of demoted jobs; scores for long jobs and for recent rejections | 2,193 late against 2,188, with two of the rules below also off; 4% more preemptions | No |
| Preferences for large jobs | The learner's p99 is 635 ms, against 512 and a baseline of 847 | Yes |
| Stripes | With four shards, 63% of slowdown runs fail, against 18% | Yes |
| The worker's early rejection (`slotwait.go`) | Two tests of several shards fail | Yes |
| Score for jobs without `max_tokens` | 5 of 80 seeds fail, against 2 | Yes |
| Score for light tenants | They complete 94% | Yes |
| No refill of workers' queues while a conforming job waits | 8 of 12 seeds fail on 513 workers | Yes |
| A short wait behind conforming jobs | A quarter fewer preemptions, but P7 failed once | Yes |
| Demotion, debt, free headroom, the wait for any free slot, a fuller worker inside the subset | Each fails a test | Yes |

The wrong guess was that risk, lateness, stripes and preferences were only accretion: each has a gain. The three rules from "jobs without `max_tokens`" on
looked useless in the aggregate too, and were removed and then restored. So the constants were not halved.

## Useful work on 2,000 workers

It was 94.5%, before these changes too. A healthy learner refused every job that could not be placed at once, so the queue was empty, and a freed slot waited
for the next arrival. The guard now admits until the queue holds a quarter of the jobs that end in one commit: 95.6% (95.8% with all of them). At 150% load the
learner then cuts the p99 by 22% instead of 33% (17% with all). Nothing changes at lower loads.

On a real cluster with four default agents on a mock of vLLM, floors of 60% and requests of 0.5 s, useful work was 98.9%.

## Sequences and duplicates

A request of more sequences than slots takes one whole worker. A refusal would depend on which workers are live, and model servers queue the excess anyway.
The worker keeps free slots idle for the first queued job, because single jobs would otherwise starve it.

The learner is asked before the guard knows that an attempt is a duplicate, so it found floors used up early: with two duplicates of each request, it was in
fallback after 0.6 s. Sending it the floor's true state would change the learner's API. The monitor instead scores a label only while all attempts fit the floor.

With four shards on workers that cannot cancel, whole-worker requests pinned other shards' reserved slots, and a contract fell to 98.8% on time. Such a
request now needs its own shard's lendable slots. Beside whole-worker requests of an assured tenant, about 1 seed in 20 has one late request: a job that
waited as long as its prediction allowed, and then ran 1.85 times as long. A margin of 2 instead of 1.25 on the prediction doubled the preemptions and left light
tenants at 92 to 94%. No margin while long jobs exceed their limit changed nothing there. Counting all slots toward a job's length raised useful work from 57% to 62%, but not that rate.

## Outside the slot share

The log first copied the scheduler's demotion. After an outage or a pause of the workers, ordinary requests were then marked (7 on a real cluster, after a pause
of 400 ms), because stalled jobs filled the share. Asking whether the tenant's mean execution time exceeds the nominal one still marked them: the pause raises that mean too.
A mean that one job moves by at most 1/128 marks none, and still marks the tenant of long requests in `other-contracts.yaml`.

## CPU

`BenchmarkSubmitAndFinish` on a shared machine, with noise of about 20%: no difference with 40 contracts on 2,000 workers. With 400 small ones, all of whose jobs
are spread, about 10% more. Spreading cost a quarter more under overload until it was skipped in a saturated pool.
