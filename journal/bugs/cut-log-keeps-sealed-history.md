# After a log was cut, audit commands showed the lost history

- **Found by** two independent testers (models), of storage and of recovery.
- **Symptom.** `usage` and `audit export` exited with 0, with the discarded bills and none of the new ones. After a prune, the hash chain was broken.
- **Cause.** The head, the prune marker and the segments beyond the cut stayed, and hid the new entries at their indexes.
- **Fix.** Before a replica applies the first entry of an epoch, it moves those segments to `damaged/`, and resets the head and the marker.
- **Test.** `TestSealedHistoryFollowsACutLog`.
- **Cost.** The first entry of an epoch waits for the pending seals.
