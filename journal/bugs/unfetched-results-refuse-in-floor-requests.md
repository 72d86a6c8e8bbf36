# A tenant's unfetched results refused its in-floor requests

- **Found by:** a review (by a model) of the journal and the docs.
- **Symptom:** Once a tenant's asynchronous results filled its share of a worker, all its in-floor requests got `result_storage_full`, also those whose clients were waiting and would have freed their results at once.
- **Cause:** One count covered all of a tenant's results.
- **Fix:** A dispatch says whether its client waits. Such an in-floor request is refused only if the results of its own kind also exceed 1/64 of `--max-unfetched-bytes`.
- **Cost:** One flag in protocol 6, and up to 32 MiB more for each contract on a worker.
- **Open:** Asynchronous requests, and clients that leave their responses unread, are still refused. A contract can produce its floor times `--max-output-bytes` in each second of the retention,
  and a billed result must not be dropped, so any smaller store must refuse. A disk would only move that limit, and was not built.
- **Test:** `TestInFloorRequestRunsBesideItsTenantsUnfetchedResults`, `TestAwaitedAssuredJobsHaveBoundedRoomOfTheirOwn`. `TestAsyncInFloorRequestRunsBesideItsTenantsUnfetchedResults` is expected to fail.
