# An overlapping restart of a worker lost billed results

- **Found by:** an independent tester (a model) of clients.
- **Symptom:** a process of the same name and `--data-dir` started while the first drained. A billed result was then `result_expired`, although its file was on disk.
- **Cause:** `loadResults` ran only at the start, before the first process had saved.
- **Fix:** a process that was told that its name is in use loads the files again when its lease is granted, unless it is about to save its own.
- **Cost:** that read delays the handling of the first lease.
- **Found later:** [a lookup before the grant](lookup-precedes-takeover-load.md), and [a save after it](results-saved-after-takeover.md).
- **Test:** `TestOverlappingProcessLoadsTheResultsOfItsPredecessor`.
