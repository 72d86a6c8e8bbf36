# `report --to` hid the misses of a long partition

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** 100 refusals in the sixth minute of a partition were in the report without `--to`, and missing unmarked with it.
- **Cause.** The scan ended with the range unless it had seen the gateway in the 5 minutes before.
- **Fix.** The scan continues for as long as a gateway keeps its counts, and then until each gateway that it saw fall silent has returned or been replaced.
- **Cost.** A report with `--to` reads 65 more minutes of the log, or all the rest if a gateway died by the end of the range and none took its name.
- **Test.** `TestReportWithAnEndHasTheCountsOfALongPartition`, `TestReportWithAnEndAwaitsASilentGateway`.
- **Open.** The scan does not know a gateway that fell silent over 5 minutes before the range. Only reading the whole rest of the log for every report
  would find its return (`TestReportWithAnEndMarksAPartitionThatSpansItsScan`).
