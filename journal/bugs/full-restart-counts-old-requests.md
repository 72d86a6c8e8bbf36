# A restart of all guards counted old requests again

- **Found by** a developer, while checking whether a wall clock that is ahead suppresses a follower's counters. It does not, because the start time is cluster time.
- **Symptom.** After a restart of three idle guards, `floorguard_admitted_total` was 151 on the first two, and 0 on the third.
- **Cause.** A guard that opened a shard before it had cluster time took 0 for its start time.
- **Fix.** The start time is computed from the monotonic clock once cluster time is known. No earlier entry is counted.
- **Test.** `TestRestartOfAllGuardsCountsNoOldRequest`.
- **Cost.** None.
