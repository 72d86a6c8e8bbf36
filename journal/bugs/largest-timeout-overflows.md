# The largest timeouts and retentions overflowed

- **Found by** a review of the gateway's code.
- **Symptom.** By reading, and in unit tests: with the largest `request_timeout`, gateways failed open requests at once. With the largest `request_id_retention`, a moved tenant's former shard expired at once, and with the largest `--result-retention`, so did a worker's results in the catalog.
- **Cause.** Each added a grace period to the setting.
- **Fix.** The sums are reordered, or saturate.
- **Cost.** None.
- **Test.** `TestLargestRequestTimeoutEndsNoHold`, `TestLargestRequestIDRetentionExpiresNoOwner`, `TestLargestResultRetentionNeverExpires`.
