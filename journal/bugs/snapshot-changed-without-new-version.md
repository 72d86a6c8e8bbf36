# Ledger snapshot 3 changed without a new version

- **Found by** an independent tester (a model) of recent fixes.
- **Symptom.** After an upgrade from an unreleased build whose cluster had been restored once, every guard exited with `malformed binary message`. No release wrote version 3.
- **Cause.** `Gateway.IsFinal` added a byte to version 3. `RequestSize.MultibyteTokens` extended that version and shard entry 4 too, which only the earlier build could not decode.
- **Fix.** Snapshot 3 has its former encoding. Snapshot 4 holds the two fields, and is written only if one is set. Shard entries have version 5.
- **Cost.** A version 3 snapshot of the few unreleased commits between the change and this fix does not open.
- **Test.** `TestSnapshotVersion3KeepsItsEncoding`, whose bytes the earlier build wrote, `TestFinalFlagAndMultibyteTokensNeedSnapshotVersion4`, `TestVersion4StaysReadable`.
