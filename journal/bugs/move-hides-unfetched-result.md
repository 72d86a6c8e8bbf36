# A move hid a billed result

- **Found by:** an independent tester (a model) of clients' histories.
- **Symptom:** With a `request_id_retention` of 10 s, an unfetched result got 404 within 40 s of `shard move`, and stayed billed. The same followed `shard remove`.
- **Cause:** The former owner expired with the request IDs. Lookups then skip it, and it prunes all its IDs up to the move, whatever their results' retention.
- **Fix:** An owner expires only once `request_timeout` and the longest `--result-retention` of the catalog's workers have passed too.
- **Considered, not built:** Limiting only the pruning. No lookup would reach the ID, and another shard could admit it again.
- **Cost:** None with the defaults. With a retention below that sum, keys without a timestamp pass the former shard for longer.
- **Limit:** The sum uses the current `request_timeout`. If that is lowered after a long request has completed on the former shard, its result can be hidden earlier, by up to the decrease. [Fixed since](decrease-of-the-timeout-is-forgotten.md).
- **Test:** `TestFormerOwnerOutlastsItsUnfetchedResults`.
