# A worker that cannot write keeps getting asynchronous requests

- **Found by:** an independent tester (a model) of workers and result stores.
- **Symptom:** With a full `--data-dir` on one of three workers, a third of the in-floor asynchronous requests timed out, although `status` named the worker.
- **Cause:** Only `status` read the reported problem. The problem also ended whenever no write was pending.
- **Fix:** The control leader logs such workers as unhealthy, while they are at most half of their model's workers and a drain of them would be permitted. A worker with a problem writes its marker, which now has data, each second until that succeeds.
- **Tried:** at first an idle worker counted as able to write. A reviewer (a model) showed that one request in a shared store's outage then withdrew half of the fleet. The leader now asks all workers to probe a shared store, and waits 15 s; in cluster version 0 it withdraws none for it. A rejection by the worker cannot tell whether another worker is better, so it would loop in an outage of a shared store.
- **Cost:** a withdrawn worker serves no waiting clients either. If the floors need it, it still gets asynchronous requests.
- **Test:** `TestWorkerThatCannotStoreIsWithdrawnWhileOthersCanReplaceIt`, `TestWorkerOnASharedStoreIsWithdrawnOnlyAfterTheOthersHaveProbedIt`.
