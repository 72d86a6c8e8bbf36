# A shortfall refused a token floor's requests as above the floor

- **Found by:** an independent tester (a model) of the core.
- **Symptom:** At a quarter of the capacity, requests within the floor got 429, and `report --sla` stated 100%.
- **Cause:** One balance served for what the contract owes and for what capacity backs, and it gained only the reservation.
- **Fix:** From cluster version 1, the ledger keeps both. What is owed gains the whole floor, and is backed again when the shortfall ends.
- **Cost:** 8 bytes for each window of an account. A refused in-floor request costs its estimate of what is owed, also in later windows.
- **Test:** `TestShortfallRefusesWhatTheWholeFloorWouldAdmit`. The references of the simulation and of `bench` have the same two balances.
