# A contract that started or ended in an outage was reported from the outage's end

- **Found by:** an independent tester (a model) of the operator's procedures.
- **Symptom:** 8 of 16 requests after `starts_at` got 503, and the final SLA row had an attainment of 1. With `ends_at` in the outage, 8 requests after the contract's end were missed floors.
- **Cause:** The plan of a boundary is logged about 5 s ahead, so here afterwards. The reports' timeline dated it from that change.
- **Fix:** Before a change of the plans, the timeline applies the starts and ends that the previous catalog had scheduled, with no reservation. That also covers a contract that lies wholly within an outage, and so is in no plan.
- **Cost:** `audit verify` reports an earlier rollup that has such a miscount, and names the file to delete. The rollup of pruned days keeps it.
- **Test:** `TestContractCountsBetweenItsOwnTimesThroughAnOutage`.
