# `report --to` hid the misses of a long partition

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** 100 refusals in the sixth minute of a partition were in the report without `--to`, and missing unmarked with it.
- **Cause.** The scan ended with the range unless it had seen the gateway in the 5 minutes before.
- **Fix.** The scan continues for as long as a gateway keeps its counts, 65 minutes. The report then reads the gateways' records of the whole rest of the log.
  A first fix awaited only the gateways that the scan had seen fall silent, and so missed a partition that spanned the scan.
- **Cost.** The time of a report grows with the age of its range. A corrupt or lost segment outside the scan is skipped, so a return that only it records marks nothing.
- **Test.** `TestReportWithAnEndHasTheCountsOfALongPartition`, `TestReportWithAnEndAwaitsASilentGateway`, `TestReportWithAnEndMarksAPartitionThatSpansItsScan`,
  `TestReportIgnoresDamageOutsideItsScan`, `TestCorruptSegmentIsDistinctFromAFailedRead`.
