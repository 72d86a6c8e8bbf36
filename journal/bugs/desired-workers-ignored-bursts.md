# `floorguard_desired_workers` ignored the contracts' bursts

- **Found by:** an independent tester (a model) of the scheduler.
- **Symptom:** Ten contracts of 20 requests/s were applied to four default workers. The metric was 2, and with two workers `status` warned that 140 requests could be due where 88 can end in time.
- **Cause:** The metric had terms for floors and traffic, and none for the check that `apply` makes of bursts.
- **Fix:** It is at least the count of workers of the mean size that passes that check, here 4. Both use `BurstCapacity.CountDueRequests`.
- **Cost:** An autoscaled fleet with many small contracts is larger. A schedule's bursts count only in the period with the highest floors, and get no reserve for a zone's loss.
- **Test:** `TestDesiredWorkersServeSimultaneousBursts`.
