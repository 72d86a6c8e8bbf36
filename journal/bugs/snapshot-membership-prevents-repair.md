# Damaged request IDs stopped the first guard of a grown cluster

- **Found by** a developer (a model), who looked for other uses of an old membership.
- **Symptom.** In a test, the replica failed to open although two other voters had its data.
- **Cause.** The decision to recover from peers used the membership of the snapshot, and ignored the log after it.
- **Fix.** Voters that the log adds count too.
- **Test.** `TestLostBulkDataIsRecoveredFromVotersAddedAfterTheSnapshot`.
- **Cost.** None known.
