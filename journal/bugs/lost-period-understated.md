# Each restored group has its own end

- **Found by:** an independent tester (a model) of recovery.
- **Symptom:** After a restore from two backups, `status` omitted 5 s of lost bills. `report` showed the lost windows as complete, with nothing offered.
- **Cause:** The lost period came from the control log alone. The counts of a gateway from before the restore reached the restored shard.
- **Fix:** A restored shard has the time of its last entry logged before it decides anything, and the earliest time counts. Guards drop the
  requests of gateways from before the epoch.
- **Cost:** One more control commit before a restored shard serves.
- **Test:** `TestLostPeriodStartsAtTheEarliestGroup`, `TestReportMarksTheLostPeriodAsIncomplete`.
