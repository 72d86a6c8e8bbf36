# A prune hid a gateway that was cut off

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** After `audit prune`, a report showed complete rows while a gateway refused 300 in-floor requests.
- **Cause.** A report reads 5 minutes back to find silent gateways, and took a pruned part for one without gateways.
- **Fix.** `audit prune` saves each gateway's counted windows in `shard-N/pruned-gateways`, which has a version and a checksum, and reports merge it. If no such file adjoins the log's start, its first 5 minutes are marked. Marking alone would affect most rows of a guard that is pruned regularly.
- **Test.** `TestReportAfterTwoPrunesMarksOnlyASilentGateway`. `TestLaterPeriodsSurviveDeletingTheOldestSegments` now expects the marks if it reads the archive alone, and `TestTrimmedArchiveMarksOnlyItsFirstFiveMinutes` shows where they end.
- **Cost.** About 130 bytes for each start of a gateway. Without the file, 5 minutes are marked even if no gateway was silent: after a lost segment, a deletion from an archive, or a prune by an earlier release.
