# Ranges of `GET /v1/usage` timed out

- **Found by:** independent testers (models) of the limits and of the core.
- **Symptom:** When 400 tenants each asked twice for today's usage, 362 of 800 queries got 503. With one follower's disk frozen, so did 4 of 8.
- **Cause:** A guard runs one query at a time, and then idles three times as long. Each query decoded the newest segments again, and a stalled replica spent its 2 s of waiting inside that turn.
- **Fix:** A query waits for its replica before it queues. One scan then serves all waiting queries of the same range (`audit/remote/usage_batches.go`).
  At 4,000 requests/s on three shared cores, none of the 800 failed, and their median fell from 12.4 s to 1.0 s.
- **Not fixed:** Queries of different ranges still take turns.
- **Cost:** A scan for several tenants holds the rows of all.
- **Test:** `TestStalledReplicaFailsAllUsageQueriesAtOnce`, `TestConcurrentUsageQueriesEachGetTheirOwnTenant`.
