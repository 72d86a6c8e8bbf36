# An interrupted `--copy-from` must resume

- **Found by:** an independent tester (a model) of storage.
- **Symptom:** After a signal, every repetition reported a corrupt log in the healthy guard.
- **Cause:** The partial archive's head was looked up in the guard, which had pruned it.
- **Fix:** Such an archive is compared with the old one. A plain `audit archive` names the remedy.
- **Cost:** None.
- **Test:** `TestArchivePrunedResumesAnInterruptedCopy`.
