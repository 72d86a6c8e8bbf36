# Rights from contracts

Figures are simulated in virtual time (`internal/guard/dispatch`) unless they name a real cluster. The last commit with the earlier scheduler is `e462edc2`.

## Problem

`flow.isWithinShare` granted protection through nine cases, most of them on estimates that a new leader lacks. Five mechanisms held slots back, and three demoted jobs. Each fix had added a case, and 17 known issues remained.
A tenant below its floor lost 16 of 90 assured requests, and no interface showed the limit that it had exceeded.

## Design

[Protected bursts](protected-bursts.md) later replaced the preemption of bursts, and the longer wait of small requests.

`budget.go` has five rules, which read the contract and count slots. The log records the priority; every other budget follows from it and the contract, so `Restore` returns the same ones.

| Question | Choice | Rejected |
|---|---|---|
| Can a request beyond the concurrency run? | Yes: in spare slots, or as a burst in another contract's idle ones | Never: a conforming burst of 30 on a share of 8 slots needs four rounds, and misses P7. Not built |
| Can it be preempted? | After two thirds of its deadline; a burst also earlier | Never: without `max_tokens`, a burst of long requests looks like one of short ones, and would hold 149 of 256 slots. Not built |
| What stops a contract that always borrows? | A debt in slot time, refunded for the time that a job was assigned but did not run | No borrowing while it has an overdue job: jobs on slow workers stopped honest contracts (205 late), and jobs of 190 ms were never overdue. An allowance for transit in the debt: the contract repaid it, and burst again (39 late) |
| Contracts with less than a slot | One protected slot if all fit, otherwise none, but that job is never preempted early | Always one: four of them filled a worker, and a larger contract waited 8.8 s. None, and preemptible at once: short requests were preempted in the fault simulation |
| A lowered floor | The job that needs the slot names the tenant, and the worker preempts one of its jobs | The leader's demotions and promotions, with a timeout in each worker: 188 lines in the scheduler alone |
| Reserve with several shards, on workers that cannot cancel | One count for each worker, which it enforces. A job's first wait there is short | A reserved range for each shard. It lent more; see below |

## Wrong guesses

- **That no estimate should set a timer.** Without the longer wait of a request whose `max_tokens` is small, a 25 ms commit on 2,000 workers preempted 9,921 requests instead of 2,000, and useful work on bursty floors fell from 85 to 77%. It is back (1,344; 83%), with its known issue.
- **That any borrowed job may yield to a protected one's deadline.** With a slow commit most of them are honest jobs in transit. Marking only bursts cut the late requests of 40 runs from 46 to 19; avoiding workers with unbounded jobs, to 12. The earlier scheduler had about 8.
- **That waiting is always better.** On a real cluster, 328 long assured requests timed out, most beside an idle pool. After 2 s they now take idle slots: 202 time out and 52 are preempted, against 162 and 216 before.
  The checker counted a request that never started as needing no time, and so as covered; it now counts as long as the tenant's last one that did.
- **That a shard's own counts bound a burst.** On four shards, 3 to 10 requests of a run were late until a burst also counted the other shards' floors. Now 0 to 3 are, against 0 to 1 before.

## Weights

A tenant of short requests lost each slot for which its queue was empty to a tenant of long ones, for eight times as long. The learner could refuse it above half of its share, and its queue had two places. Both now apply only above the fair share.
On a real cluster, weight 3 of 4 got 52% in 0.3.1, 69% with that, and 73% once such a tenant could also be a tenth above its share.

## Real clusters

`e462edc2` against it with only these changes, on 32 cores, all scenarios at once on their own cores. Three alternating runs, with 1 to 3% steal. `flood-addresses` and `flood-large` were not run.

| Scenario | Passed, before | After | Useful work of the last phase, before | After |
|---|---|---|---|---|
| `bursts-and-cancels` | 2, one void | 3 | 7 to 9% | 7 to 10% |
| `flood` | 3 | 3 | 92.8 to 93.5% | 91.1 to 93.6% |
| `flood-bodies` | 2, one void | 3 | 54% | 54% |
| `flood-connections` | 1 | 3 | 49% | 49% |
| `lend-cancel-never` | 3 | 3 | 91.7 to 92.9% | 90.8 to 92.4% |
| `other-contracts` | 3 | 0 before the two changes for waiting requests above; then 3 on three cores | 95.9 to 97.0% | 96.4 to 96.9% |
| `slow-workers` | 2 | 3 | 60% | 60% |
| `step-cancel-20ms` | 3 | 3 | 84.5 to 86.3% | 85.0 to 87.4% |
| `step-cancel-2s`, `-never` | 6 | 6 | 69% | 70.5% |
| `learner/unequal` | 3 | 3 | p99 with the learner 204 to 211 ms | 205 to 208 ms |

## Cost

| | Before | After |
|---|---|---|
| Lines of `guard/dispatch`, without tests | 5,349 | about 4,450 |
| `BenchmarkSubmitAndFinish`, 2,000 workers at 70% load, three runs | 707 to 758 ns | 646 to 690 ns |
| The same at 120% | 1,479 to 1,550 ns | 1,288 to 1,494 ns |
| Useful work on 2,000 overloaded workers | 95.6% | 95.6% |
| Added p99 of `other-contracts` while a tenant sends its floor in 1 ms, real cluster | 116 to 126 ms | 388 to 407 ms: the part that does not conform waits |
| Workers that cannot cancel: jobs of 110 ms, which are not short | 70% useful | 42% |
| The same: a flood on another shard than the idle floors | 92% | 75% |
| The same: bursty floors, with a commit of 3 and 25 ms | 73 and 47% | 66 and 57% |

The scheduler is a sixth smaller, not half. About 1,700 lines judge workers, spread jobs, keep subsets and score the learner; they were left alone, since [each has a gain](scheduler-ablation.md). The profile is flat, with no function above 6%.
