# The bills of pruned days were lost with the replicas that had pruned them

- **Found by:** an independent tester (a model) of the operator's procedures.
- **Symptom:** After a prune and the documented deletion of the archive's oldest segments, `shard remove` or a restore made 801 of 801 bills unreadable by day, for good. `audit prune` still exited with 0.
- **Cause:** The rollup of the pruned entries was treated as derived data, like the other summaries, although it is then the only record of those bills. Five paths relied on that:
  a backup omitted it; a new replica took a peer's prune marker without it; a prune deleted the previous one even when it saved none, as after an interruption or on a full disk;
  a reader accepted only one that ended exactly at its first segment; and `usage --cluster` asked only one replica for it.
- **Fix:** A rollup from index 1 is data (`storage/audit/pruned_rollup.go`).
  - A prune saves it before it deletes segments, extends the longest earlier one, and removes that only once a longer one is durable. It fails if a full disk leaves the pruned entries without one.
  - A reader takes any that ends at a later segment, and skips the segments that it covers. So one replica's rollup serves a peer that has pruned less, and an archive without its oldest segments.
  - A backup copies it, and fails if a concurrent prune has moved it beyond the copied log.
  - A replica fetches it, and `pruned-tickets`, before it takes a peer's marker. It has a gap until then, so it is not promoted, and no other voter can be removed for it. A replica that lacks the file asks its peers each minute.
  - Prunes of one directory take turns. In the soak of an independent tester (a model) of this fix, two at once failed on a missing file; from the code, each could also delete the other's rollup.
- **Found again:** Another independent tester (a model) of the operator's tools showed the interrupted prune and the single replica on processes: 0 of 2,001 bills readable, and 10 of 10 `usage` commands failing. Both pass now.
- **Other files:** The creation epoch, the lost ranges and the request IDs were already in both paths. `pruned-tickets` was only in backups. The cache secret costs only cached prompts.
- **Not fixed:** The fetch is a new kind of stream, so it starts with cluster version 1. If every copy is already gone, later prunes still save no rollup, and now log that; those periods stay readable with `--archive`.
- **Cost:** A pruned replica lists its segments and reads its rollup once a minute.
- **Test:** `TestPrunedBillsSurviveAShardsRemovalARestoreAndALostFile` on processes, and those of `pruned_rollup_test.go`.
