# A shortfall refused a token floor's requests as above the floor

- **Found by:** an independent tester (a model) of the core.
- **Symptom:** At a quarter of the capacity, requests within the floor got 429, and `report --sla` stated 100%.
- **Cause:** One balance served for what the contract owes and for what capacity backs, and it gained only the reservation.
- **Fix:** From cluster version 1, the ledger keeps both. What is owed gains the whole floor, and is backed again when the shortfall ends.
- **Cost:** 8 bytes for each window of an account. A refusal costs nothing beyond its window, so in a long shortfall up to a burst of a window's requests count as missed.
- **Tried:** Carrying the estimates of refused requests forward. Retries then spent the tenant's savings, which a tester noticed because `bench`'s checker had to demand less after a shortfall.
- **Test:** `TestShortfallRefusesWhatTheWholeFloorWouldAdmit`, `TestRefusalsOfAShortfallSpendNoSavings`. The references of the simulation and of `bench` have the same two balances.
