# The counter of missed floors could be too high, and late streams too few

- **Found by** a review of the journal and the documents against the promises.
- **Symptom.** By reading. `floorguard_floor_missed_total` kept misses that later admissions in the same window retracted, and counted sheds of a window whose admissions it no longer had. A replica that started from a snapshot did not know which open streams were late.
- **Cause.** The counter rose before a window was final, and the live counts keep 128 windows and no snapshot.
- **Fix.** The counter includes a window once no admission in it is possible. Sheds of an evicted window are unknown. A stream that was past its deadline at the snapshot marks its contract's counts incomplete until it ends.
- **Cost.** The counter and its alert are about 6 s later.
- **Test.** `TestCounterOmitsMissesThatDelayedAdmissionsRetract`, `TestShedOfAnEvictedWindowIsNoMissedFloor`, `TestStreamPastItsDeadlineAtASnapshotIsUnknownUntilItEnds`.
