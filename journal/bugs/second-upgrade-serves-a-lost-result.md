# A second upgrade serves a result of the lost period

- **Found by:** an independent tester (a model) of the operator's tools.
- **Symptom:** After an upgrade from 0.2.0, a downgrade and a second upgrade, 5 of 5 retries got another tenant's responses. With one tenant, 5 of 5 got the responses of its other requests, from the saved cache too.
- **Cause:** 0.2.0 has no epochs, so it reuses ticket IDs after a restore. A worker found an unfetched result by shard and ticket alone, and a cached one by those and the tenant.
- **Fix:** `Dispatch` and `Read` carry the ticket's window, which every release logs and which never changes. A result keeps it, also in the cache and on disk, and is served only for its tenant and window. That also separates tenants with a reused ID. A loaded result never replaces one of a later window. An `Ack` applies only to its tenant's output. Jobs and `Stop` need no change, because they are found by the worker's random incarnation. In all three cases, the retries now get `result_expired`, as 0.2.0 saves no results.
- **Limit:** a result that 0.3.0 saved has no window, and is still matched by [tenant and token counts](legacy-results-taken-by-another-cluster.md), and by [its file's time](legacy-result-of-a-lost-period.md).
- **Cost:** 5 bytes in each `Dispatch`, `Read` and cached result, and a tenant ID in each `Ack`. The saved results are gob values, so earlier files open unchanged.
- **Tests:** `TestSavedResultIsServedOnlyForItsTenantAndWindow`, `TestResultOfALostHistoryReplacesNoLaterResult`, `TestAckReleasesOnlyAResultOfItsTenant`, `TestJobOutputIsServedOnlyForItsWindow`, `TestDispatchAndReadHaveTheWindowOfTheTicket`.
