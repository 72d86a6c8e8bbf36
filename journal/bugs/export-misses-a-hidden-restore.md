# `audit export` passed a range that a hidden restore may have lost

- **Found by** an independent tester (a model) of the operator's tools, as a lead from the code. It was shown on generated logs.
- **Symptom.** A lost control segment hid a restore. `usage` and `report` of an earlier range failed, but the export's check found no loss.
- **Cause.** `HasLostData` looked only at the restores before the lost segment.
- **Fix.** It uses the check of `usage` and `report`, so the export fails after its output.
- **Cost.** In a cluster that was ever restored or moved, such an export exits with 1 until an `--archive` supplies the segment.
- **Test.** `TestLostControlSegmentHidesNoRestoreFromAnEarlierPeriod`.
