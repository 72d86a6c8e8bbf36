# A prune could stop after its first shard on a full disk

- **Found by** an independent tester (a model) of storage, as a lead from the code. It was shown only with an injected error.
- **Symptom.** If the disk was full again when `audit prune` wrote `pruned-tickets` or `pruned-gateways`, the command failed and left the other shards unpruned.
- **Cause.** Every error of those writes ended the command.
- **Fix.** A lack of space or quota keeps the old file, which readers treat as incomplete.
- **Cost.** Without `--archive`, an export of one tenant may then fail, and a report marks the first 5 minutes after the pruned entries.
- **Test.** `TestPruneContinuesOnADiskThatStaysFull`.
