# An empty cursor is not the start

- **Found by:** an independent tester (a model) of recovery.
- **Symptom:** After an export failed in mid-line, the documented command appended the whole history again: 121 of 201 bills twice.
- **Cause:** `jq` printed nothing for the partial line, and an empty `--after` meant the start.
- **Fix:** A failed write to a file removes its partial line. An empty `--after` is refused, unless the output is an empty file.
- **Cost:** A first export into a pipe must omit `--after`.
- **Test:** `TestInterruptedExportRepeatsNothing`.
