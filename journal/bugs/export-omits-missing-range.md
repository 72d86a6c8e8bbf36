# An export silently omitted a range that its source lacked

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** `audit export --from --to` printed 20 of 40 outcomes from a guard whose replica of a shard had moved away, and none from an archive that ended before the range. It exited 0. `report --csv` had no row and no mark.
- **Cause.** Only `final` compared the end of a directory's logs with the range, and an export, a table and CSV have no such field.
- **Fix.** After their output, these commands fail if a log from a directory ends before `--to`. Without `--to`, they fail if one ends before `--from`, or if no given data directory still hosts a shard.
- **Test.** `TestRangeEndNeedsEverySelectedLog`, `TestRecordCommandsReadDataDirectoryAndArchive`, `TestAbandonedReplicaIsNeitherBackedUpNorArchived`.
- **Cost.** With `--data-dir` or `--archive` alone, a `--to` in the future exits 1. Each shard's last segment is read once more.
- **Review.** An independent tester (a model) found that the first fix also failed for a shard that was added after `--to` and had no archived segment. Such a shard is now left out: `TestRangeEndNeedsNoShardThatWasAddedLater`.
