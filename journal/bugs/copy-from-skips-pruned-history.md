# A later prune does not show that `--copy-from` has finished

- **Found by:** an independent tester (a model) of the operator's tools.
- **Symptom:** After `audit archive` and `audit prune` had used the new archive, `--copy-from` copied nothing and exited with 0.
- **Cause:** An archive that started before the guard's prune marker counted as complete, but every prune advances that marker.
- **Fix:** The new archive's own start is compared with the old archive's. Missing segments are copied newest first, once the hash chains agree there, and the start is lowered last. It fails if segments in between were deleted.
- **Cost:** Repeating the command needs the old archive, unless the new one starts at the first entry.
- **Tests:** `TestArchivePrunedCompletesAnArchiveInUse`, `TestArchivePrunedLeavesNoUnrecordedGap`.
