# A segment that no peer had stopped the fetch of later ones

- **Found by** an independent tester (a model), by reading.
- **Symptom.** In a test, an export sent nothing after a missing segment.
- **Cause.** It ended at the first gap.
- **Fix.** It sends every stored segment of the requested range.
- **Test.** `TestExportContinuesAfterAMissingSegment`.
- **Cost.** None known.
