# Requests without `max_tokens` left the fastest worker idle

- **Found by:** an independent tester (a model) of the latest fixes, before a release.
- **Symptom:** With one fast and three slow workers, an idle second contract and no fault, the median was 1,269 ms. Of 875 conforming requests, 124 were logged as beyond the slot share, and 4 were late.
- **Cause:** Requests that only may be long left the reserved worker for any other with a free slot, however slow. The slot shares assume the speed of the whole pool.
- **Fix:** They leave it only for a worker that declares at least its capacity per slot. Then the median was 484 ms, and none was late or logged so.
- **Cost, open:** Where the reserved worker is faster than another, such requests can take the room for several sequences, as in 0.3.0. Reserving the slowest worker instead was not tried; it would run every wide request at the lowest speed.
- **Test:** `TestJobsWithoutMaxTokensAreNotDivertedToSlowerWorkers`; expected to fail: `TestJobsWithoutMaxTokensLeaveTheReservedSlotsOfAFasterWorker`.
