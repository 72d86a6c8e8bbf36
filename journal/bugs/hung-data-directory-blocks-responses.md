# A hung `--data-dir` blocks responses and the exit

- **Found by:** an independent tester (a model) of clients and connectors.
- **Symptom:** After two lookups of an earlier process's results, every tenant's responses above 32 KiB were billed and never delivered. The worker also ignored SIGTERM.
- **Cause:** A Read of a missing result waited for its load without a limit, and a gateway has as few as two unanswered Reads on a link. The exit waited for the same system calls.
- **Fix:** After 100 ms such a Read is told to ask again, and while any load is that late, no Read waits. A late miss is remembered for 2 s, so that a slow disk still gives a final answer. The exit waits 10 s for the store's operations, and 30 s for the cache's save.
- **Cost:** a lookup whose load takes over 100 ms needs a second Read, 400 ms later.
- **Test:** `TestSlowLoadHoldsNoReadAndStillGivesItsAnswer`, `TestExitDoesNotWaitForAHungDataDirectory`, `TestFetchFromAWorkerWhoseLoadHangsReachesItsTimeout`.
