# A tenant's report on an added shard hid a long partition

- **Found by** an independent tester (a model) of the reported figures.
- **Symptom.** A gateway was cut off before `shard add`, and restarted 5.5 minutes later. `report` marked 5 of 5 rows, and `report --tenant` none.
- **Cause.** A report for one tenant read shard 0 only within 5 minutes of the shard's start.
- **Fix.** It also does if a gateway starts on the added shard without a predecessor there.
- **Test.** `TestTenantReportOfAnAddedShardMarksALongSilence`.
- **Cost.** Such a report reads shard 0's gateway records too. A report from directories without shard 0 still marks only the added shard's first 5 minutes.
