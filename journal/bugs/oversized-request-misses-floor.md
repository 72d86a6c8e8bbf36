# Requests over the size limits counted as missed floors

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** During an outage, a tenant that sent only oversized requests had `floor_missed` 42.
- **Cause.** A gateway's counts had no size.
- **Fix.** They mark oversized requests, which count toward no floor.
- **Cost.** One byte for each count.
- **Test.** `TestCountsMarkAttemptsThatMayBeDuplicatesOrAreOversized`, `TestReportCountsEachRequestAtMostOnce`.
