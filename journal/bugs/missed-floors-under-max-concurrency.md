# Open: under a `max_concurrency`, an outage's missed floors are only unknown

- **Found by:** a review (by a model) of [token floors](../token-floors.md).
- **Symptom:** Requests that get `guard_unavailable` count as `floor_unknown`, and their rows are incomplete. The figure is not wrong, but it gives no count.
- **Tried:** Counting them as under a plain floor (`experiments/sheds-under-max-concurrency.patch`). On processes, one run each, with 50 requests/s, a floor of 100, a `max_concurrency` of 4, and all guards down for 7 s:

| Requests | Assured each second, with guards | `floor_missed` each second of the outage | Without the patch |
|---|---|---|---|
| 1 token | 47 to 49 | 47 to 50 | 48 to 50 unknown |
| 350 tokens | 4 | 47 to 50 | 48 to 50 unknown |

The second row is twelve times what the outage cost the tenant, and the report states it as exact. The patch was not kept.

- **Why no exact count exists:** Whether a refused request would have been in-floor depends on whether the earlier refused ones would still have been open, and under a token floor on their costs.
  They never ran. The same bodies can stop after one token or after 350, so both rows can have the same log and the same input at every gateway, while their true counts differ.
  A replay of the log does not help: it shows no open ticket in either.
- **Left to try:** A lower bound. The first requests of an outage, as many as the contract then has free concurrency, are certainly missed, and under a token floor the first one. That is 4 of about 330 above, and the rows would stay incomplete.
  It needs the open count in the log, because reports and rollups start in the middle of it. The test's case is within that bound.
- **Test:** `TestRefusalsUnderAMaxConcurrencyAreMissedFloors`, an expected failure.
