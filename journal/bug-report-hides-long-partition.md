# `report --to` hid the misses of a long partition

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** 100 refusals in the sixth minute of a partition were in the report without `--to`, and missing unmarked with it.
- **Cause.** The scan ended with the range unless it had seen the gateway in the 5 minutes before.
- **Fix.** The scan continues for as long as a gateway keeps its counts.
- **Cost.** A report with `--to` reads 65 more minutes of the log.
- **Test.** `TestReportWithAnEndHasTheCountsOfALongPartition`.
