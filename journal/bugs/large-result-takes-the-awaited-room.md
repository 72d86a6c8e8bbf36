# One large result refused another tenant's assured request

- **Found by:** a seed of `TestTokenBalancesThroughFailoversAndMoves`, before the new bound on a worker's results was released.
- **Symptom:** A tenant with one small result got `result_storage_full`.
- **Cause:** Another tenant's result, whose gateway had died, exceeded the whole room for awaited assured jobs.
- **Fix:** Each tenant counts toward that room only up to its own minimum.
- **Cost:** Each tenant can exceed the room by its last results, whose sizes are unknown at admission.
- **Test:** `TestLargeAwaitedResultLeavesRoomForOtherTenants`.
