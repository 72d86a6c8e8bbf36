# Saved results expired after nine restarts or a long stop

- **Found by:** independent testers (models) of clients and of request histories.
- **Symptom:** `result_expired` while the worker had the result: after 9 registrations, or a stop of over 10 minutes with a retention of 1 hour.
- **Cause:** The catalog kept 8 earlier IDs of a worker, and a lost worker for 10 minutes.
- **Fix:** A worker registers its retention, and the catalog lists each ID until that has passed. Past 1,024 IDs within it, the answer is
  `result_unavailable`.
- **Test:** `TestStoppedWorkerIsListedUntilItsResultsExpire`, `TestResultsAreFoundAfterManyRegistrations`, `TestPredecessorsOfFormatVersion4AreKept`.
- **Cost:** Catalog format 5. A lost worker stays in `status` for its retention.
