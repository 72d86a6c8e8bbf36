# A result that 0.3.0 saved in a lost period is served

- **Found by:** an independent tester (a model) of saved results.
- **Symptom:** After 0.2.0, 0.3.0, a downgrade to 0.2.0 and an upgrade, 5 of 5 retries with equal token counts got another tenant's responses.
- **Cause:** 0.2.0 reuses ticket and tenant IDs, and a result of 0.3.0 has no window, so it matched any.
- **Fix:** Such a result keeps its file's modification time, also through restarts, and is not served for a ticket whose window starts later. A `Read` carries cluster time, so a constant lag of the worker's clock loses no result. A fetched one enters the cache with its ticket's window.
- **Open:** the file has no cluster time, so the comparison depends on the worker's clock. If its lag has shrunk since the save, the results of tickets within that difference before the save are `result_expired`, which is new with this fix. If the file's time is later than the reused ticket, through a fast clock or a copy, the wrong result is still served. No check without clocks was built: see [what the file lacks](legacy-results-taken-by-another-cluster.md).
- **Cost:** 8 bytes in each `Read`, and that loss. The saved results are gob values, so the files of 0.3.0 open unchanged.
- **Tests:** `TestLegacyResultIsNotServedForATicketAfterItWasSaved`, `TestFetchedLegacyResultIsCachedOnlyForItsWindow`; `TestLegacyResultIsMatchedWithoutClocks`, expected to fail.
