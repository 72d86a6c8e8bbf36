# `audit prune` could not free a full disk

- **Found by** an independent tester (a model) of storage.
- **Symptom.** It deleted no segment and failed with "no space left on device", so the shard stayed down.
- **Cause.** It wrote its marker before it deleted anything.
- **Fix.** If the marker does not fit, the verified segments go first. A later prune covers the gap that an unwritten marker leaves, after it has read those segments in the archive.
- **Test.** `TestPruneFreesAFullDisk`.
- **Cost.** Until the marker is written, the replica may fetch the deleted segments again.
