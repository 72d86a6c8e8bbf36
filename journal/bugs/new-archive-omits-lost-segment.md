# A new archive omitted a lost segment that the old archive had

- **Found by** an independent tester (a model) of storage.
- **Symptom.** Every replica lost an archived control segment. `usage --cluster --archive` then failed. After a restore and `audit archive --copy-from`, no later bill was readable at all.
- **Cause.** `--copy-from` copied only pruned ranges. A guard refused to list a control log with a gap.
- **Fix.** `--copy-from` also copies a lost range of any group, if both hash chains are equal at its end. A guard lists its control log after the gap, and the client joins that with its archive.
- **Cost.** An old archive that ends inside a lost range supplies none of it, because no hash shows that it has the restored history there.
- **Test.** `TestNewArchiveCopiesALostSegmentFromTheOldOne`, `TestClusterAndArchiveSupplyAControlLogWithALostSegment`.
