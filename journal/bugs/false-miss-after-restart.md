# `status` reported missed floors after a restart

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** `status --check` failed in 8 of 9 calls, although every request was served.
- **Cause.** A snapshot drops the live counts in the middle of a window. The rest of that window had eligible requests and no assured one.
- **Fix.** A window that began before the snapshot misses no floor, and is incomplete.
- **Cost.** None.
- **Test.** `TestRestOfTheWindowOfASnapshotMissesNoFloor`.
