# A worker that is removed without a drain leaves its results on its disk

- **Found by:** a review (by a model) of the journal and the docs.
- **Symptom:** With `--data-dir`, SIGTERM and no next process, lookups get `result_unavailable` until their request IDs expire. Starting the worker by then delivers them.
- **Cause:** SIGTERM does not say whether a next process will come.
- **Open:** A drain now says so (`graceful-stop-drops-results.md`). Handing results to another node would fix it, and was not built.
- **Tried, and undone:** Waiting at every SIGTERM. The test passed, but with one unfetched result a plain restart lasted until its SIGKILL after 60 s. Without that signal,
  any tenant's absent client would keep each restarting worker's capacity withdrawn for 10 minutes, which is worse.
- **Test:** `TestUndrainedWorkerThatNeverReturnsServesItsResults`, expected to fail.
