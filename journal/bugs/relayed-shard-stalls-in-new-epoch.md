# A shard without a direct link to the control leader decided nothing in a new epoch

- **Found by** an independent reviewer (a model) of the restore fixes.
- **Symptom.** 75 of 75 requests got 503 until the partition ended.
- **Cause.** The shard dialed the control leader directly for its merge. A restored shard's resumption had the same defect.
- **Fix.** Both calls take the routes of the control group's streams.
- **Test.** `TestShardEntersAnEpochThroughARelay`.
- **Cost.** A relayed stream's header has a label.
