# Conforming requests were preempted, and a turn to long requests made others late

Figures are simulated, on 256 slots with a 25 ms commit, unless they name a real cluster.

- **Found by:** the release review; the third cause by `bench`'s rule for preemptions, on a real cluster.
- **Symptoms and causes:**
  1. A contract could exceed its concurrency by an allowance for jobs in transit. When its requests turned long, all those jobs kept running, and its excess was preempted.
  2. A request wider than its concurrency ran as `borrowed` whenever the floors left no burst slots.
  3. A burst could get its `burst` by its `max_tokens`, and then the burst slots too, but anything above `burst` counted as an excess. In `latency/other-contracts.yaml` that preempted 3, 1 and 0 requests in three runs.
     The audit log had 95 conforming requests in a clump whose `burst` is 48; that is the effect of [arrival order](../arrival-order.md#the-token-bucket).
- **Fixes:**
  1. The allowance is at most the slots that the contract has released within the last commit.
  2. Such a request may take all but the slot shares and their two standard deviations. If those are taken and it is known to be long, it waits.
  3. The excess begins above what the rules can grant.

| | Before | After |
|---|---|---|
| One contract turns, 400 runs: preempted | 2,063 | 0 |
| The same: late of 2.5 million; runs in which a contract is below 99.9% | 22; 1 | 7; 1 |
| Three turn: preempted in a run; late | 12; 2.7% | 0; 0.014% |
| Three turn, on four shards: late with a commit of 3 and 25 ms | 30 and 33% | 28 and 17% |
| Wide requests preempted, 8 runs | 48 | 0 |
| Useful work: one turns; floors of 80% without `max_tokens` | 90.6%; 89.9% | 90.5%; 89.6% |
| Four small bursts without `max_tokens`: late of 73,700 | 13 | 18 |

## Designs that lost

| Design | Result |
|---|---|
| Half of the released slots as the allowance | 0.5% late when three turn, and 2 to 3 points less useful work |
| The burst slots less only the confirmed allowance | 1,356 preempted in 64 runs |
| Three times the weight of unbounded jobs in a worker's load | 2 late instead of 7 when one turns, but 138 instead of 108 when three do |
| Each shard gets only its part of the slots for usually short jobs | Three turns on four shards: 0.01% late. But 0.26% of all requests are late beside ordinary bursts without `max_tokens`, against none |

## Open

- A request wider than all slots that the floors leave cannot start, be kept and leave the other contracts their slots; it still runs as `borrowed` (`TestConformingRequestWiderThanAllBurstSlotsIsNotPreempted`). The same conflict follows a loss of workers.
- Several turns at once (`TestManyContractsThatTurnToLongRequestsDelayNoOther`).

**Tests:** `TestConformingRequestsThatBecomeLongAreNotPreempted`, `TestConformingRequestWiderThanItsConcurrencyIsNotPreempted`, `TestGrantedBurstIsNoExcess` and `TestTurnToLongRequestsWithASlowCommitDelaysNoContract`.
The last now checks each contract's 99.9% over the sum of 40 runs, for one turn and for three; the old code fails with three. Its former check, each of 400 runs alone, allowed a contract of 829 requests no late one, and still fails in one run; it is kept as `TestTurnToLongRequestsDelaysNoContractInAnyRun`, expected to fail.
The second fix caused two regressions: [wide-requests-delay-contracts.md](wide-requests-delay-contracts.md).

## Real clusters

One run each on 4 shared cores, before the third fix. "Before" is `cb51ec5f`, whose `bench` has no rule for preemptions.

| Scenario | Useful work of the last phase, before | After | P7 |
|---|---|---|---|
| `bursts-and-cancels` | 10.4% | 8.9% | Both pass |
| `flood` | 85.6% | 85.5% | Both pass |
| `slow-workers` | 60.0% | 60.8% | Both fail, at 14 to 19% steal: 31 and 14 late |
| `step-cancel-20ms` | 85.8% | 87.7% | Both pass |
| `step-cancel-2s` | 70.5% | 70.9% | Both pass |
| `other-contracts`, three runs | 95.6 to 96.6% | 95.4 to 96.4% | Before passes. After, two fail by the third cause |

With the third fix, `other-contracts` passed three of three at 10 to 35% steal, and `tokens/azure.yaml` one of one. The other scenarios of `latency/` and `tokens/` were not run.
