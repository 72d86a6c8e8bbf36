# A move reset a tenant's limit counts

- **Found by:** a review (by a model) of the docs.
- **Symptom:** Right after a move, a tenant had its `tokens_per_minute`, `requests_per_second` and `max_concurrency` again.
- **Cause:** The counts are in each shard's ledger, and a move copies nothing.
- **Fix:** From cluster version 1, a former shard adds its counts to each redirect, and the new one adds them to its own. The tenant's requests pass the former shard for as long as those of a token floor do.
- **Cost:** For `request_timeout`, and at least 10 minutes, such a tenant's requests take one more round trip, and need a replica of the former shard. A refusal that rests on its tokens states no end.
- **Open:** A tenant that sends nothing in all that time loses a token debt of over 10 minutes of its floor. Only requests carry the balance, and keeping the former shard on their path for longer costs more availability.
- **Attempt:** With `experiments/seal-covers-debt.patch`, the seal keeps the former shard on the path until the floor has repaid the debt. In the ledger, at a floor of 100 tokens a second and after 11 idle minutes, debts of 0.1, 1 and 10 million tokens carried over exactly.
  But all of the tenant's requests, for every model, then need the former shard for 27 minutes, 2.9 hours and 28 hours instead of 10 minutes, so the tenant's own debt decides when a move ends.
  And the same three debts were still forgiven if their ticket was open at the seal. Not kept. A whole fix needs the former shard to send its balance without a request, which is unbuilt.
- **Test:** `TestLimitsContinueAcrossAMove`. `TestDebtOfAnIdleTenantOutlastsTheHandoverOfItsMove` is expected to fail.
