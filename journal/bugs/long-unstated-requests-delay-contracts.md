# Long requests without `max_tokens` delay other contracts

- **Found by:** a review (by a model) of the journal; simulated.
- **Symptom:** When a contract turns to 10 s requests without `max_tokens`, with a 25 ms commit, another misses 99.9% in 11 of 400 runs. On workers that cannot cancel, several such contracts hold another's reserve.
- **Cause:** A request of unknown length may exceed its contract's slot share by the fluctuation of Poisson arrivals. That it is long shows only after it has started.
- **Open:** Without that allowance, ordinary contracts that state no `max_tokens` would be late at their floor.
- **Tried on workers that cannot cancel,** where all 2,606 requests of the other contract were late (6 seeds, 3 ms commit):

  | Change | The other contract's late requests | Why it was undone |
  |---|---|---|
  | No allowance | 0 | Up to 29% of ordinary contracts' requests were late |
  | No allowance in slots that other shares need, once a contract completes nothing | 1,233; with three shards, 2,476 | With three shards, 0.4% of small ordinary contracts' requests were late |
  | A reserve that includes every contract's allowance | 0; with three shards, 1,284 | Four tests of lending fail. With floors at half of capacity, long best-effort requests get 14% of the slots, where 30% are required |

- **Tried for the slow commit,** over the 400 runs: a `DemoteAfter` of the nominal time (8 runs failed); no queueing behind conforming jobs after a rejection (32); none on a worker that is half full of jobs without `max_tokens` (12), or has any (8).
  Most late requests had waited on one or two workers whose jobs were not yet known to be long.
- **Changed test:** The first test used one failing seed, which passes after unrelated changes of placement. It now runs the benchmark's 400 seeds until one fails.
- **Test:** `TestTurnToLongRequestsWithASlowCommitDelaysNoContract` and `TestLongUnstatedRequestsDelayNoContractOnNonPreemptiveWorkers`, expected to fail.
