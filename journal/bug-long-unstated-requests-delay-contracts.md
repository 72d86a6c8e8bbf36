# Long requests without `max_tokens` delay other contracts

- **Found by:** a review (by a model) of the journal; simulated.
- **Symptom:** When a contract turns to 10 s requests without `max_tokens`, with a 25 ms commit, another misses 99.9% in 11 of 400 runs. On workers that cannot cancel, several such contracts hold another's reserve.
- **Cause:** A request of unknown length may exceed its contract's slot share by the fluctuation of Poisson arrivals. That it is long shows only after it has started.
- **Open:** Without that allowance, ordinary contracts that state no `max_tokens` would be late at their floor.
- **Test:** `TestTurnToLongRequestsWithASlowCommitDelaysNoContract` and `TestLongUnstatedRequestsDelayNoContractOnNonPreemptiveWorkers`, expected to fail.
