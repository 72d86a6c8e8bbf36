# A leader with a full disk never handed over

- **Found by** an independent tester (a model) of storage.
- **Symptom.** With few request IDs in memory, nothing completed although two followers were healthy.
- **Cause.** The leader blocked in the request ID archive, and so made no log write whose failure would have caused a handover.
- **Fix.** A leader whose archive is blocked by I/O errors hands over. A snapshot fails, and is tried again later, instead of waiting for such an archive.
- **Test.** `TestLeaderHandsOverWhenItsRequestIDArchiveCannotWrite`, `TestFailingWritesFailTrySyncAndReportABlockedAdd`.
- **Cost.** None known.
