# A decrease on a failed shard left a false shortfall

- **Found by:** an independent tester (a model) of floors.
- **Symptom:** An `apply` ended a shortfall, but a healthy shard's tenant got 55 of its floor of 100 in the named window.
- **Cause:** A plan waited for a donor's lease only if a floor rose. In a shortfall, a lower floor raises the other reservations.
- **Fix:** The plan waits whenever a reservation can rise.
- **Cost:** With several shards, such an `apply` can wait up to one lease (2 s).
- **Test:** `TestDecreaseThatEndsAShortfallIsReservedBeforeItBegins`. `TestChangeWaitsForAPendingIncreaseButNotForAShortfall` required the immediate commit
  that was the bug. It now requires that of a change that lowers no floor, and bounds the wait of a decrease.
