# A snapshot transfer starts again at each election (open)

- **Found by:** a review (by a model) of the journal and the docs.
- **Symptom:** A replica on an empty disk gets all request IDs in one stream, over three hours for a day at the peak (computed). If leaders change more often than that, it never votes. No confirmed data is lost meanwhile, but the group has one disk less.
- **Cause:** The leader pushes the transfer, and a later term's stream ends it. The library also ignores a snapshot from an earlier term.
- **Built and rejected** (experiments/finished-transfer.patch)**:** Letting the earlier stream finish, and installing its snapshot under the new leader's term, which is safe within an epoch. It does not help when the old leader has died, the usual cause of an election.
  After hours, the new leader also finds more than `MaxReplaySegments` segments, and sends another snapshot.
  The test passed in 5 of 5 runs. But a leader that is cut off in mid-snapshot then blocks its successor's transfer until the stream's idle timeout of 30 s, while commits may wait for that replica.
  The patch's `TestTransferReplacesAStalledSnapshot` fails with it, and passes without.
- **Left to try:** The replica pulls the files by name and offset from any one peer, keeps them across streams, and then replays segments without that limit. That is a new kind of stream, under a cluster version.
- **Test:** `TestBulkTransferOutlastsAChangeOfTheLeader`, an expected failure.
