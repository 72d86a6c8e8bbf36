# Replacing the guards lost the sealed audit history

- **Found by** an independent tester (a model) of storage.
- **Symptom.** After three replacements without any fault, the best replica had 601 of 1,207 segments. `usage` failed, and `status --check` passed.
- **Cause.** Promotion, removal and status looked only at the Raft log, while sealed segments were copied in the background.
- **Fix.** Each replica reports what it lacks, and promotion, removal, status and readiness share `Replica.IsComplete`. History that [no live member](lost-history-blocks-replacement.md) has is a warning and blocks nothing, or no replica could count again.
- **Test.** `TestReplicaWithoutTheSealedHistoryIsNotPromoted`, `TestLostSegmentNeitherBlocksAPromotionNorTheLaterSegments`.
- **Cost.** `member add` lasts until the unpruned history is copied, at up to 64 MiB/s.
