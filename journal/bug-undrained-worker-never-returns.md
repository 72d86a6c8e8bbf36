# A worker that is removed without a drain leaves its results on its disk

- **Found by:** a review (by a model) of the journal and the docs.
- **Symptom:** With `--data-dir`, SIGTERM and no next process, lookups get `result_unavailable` until the retention ends.
- **Cause:** SIGTERM does not say whether a next process will come.
- **Open:** A drain now says so (`bug-graceful-stop-drops-results.md`). Waiting at every SIGTERM was rejected: one absent client would keep a
  restarting worker's capacity withdrawn for 10 minutes. Handing results to another worker would fix it, and was not built.
- **Test:** `TestUndrainedWorkerThatNeverReturnsServesItsResults`, expected to fail.
