# One lost segment blocked every later backup, archive and bill

- **Found by** an independent tester (a model) of the operator's tools. The unreadable bills were found while reproducing it.
- **Symptom.** After one inverted byte in an unarchived sealed segment of a sole guard, or of all three, `backup` and `audit archive` always failed, and `audit prune` stopped at the gap. `usage` failed too, for every period.
- **Cause.** A replica accepted a range that no peer has, but kept that knowledge in memory only. The code that reads its directory required one unbroken hash chain.
- **Fix.** A replica writes the range to `sealed/lost` (`FGWALLST`, version 1) once every other member has answered that it lacks it. A member that is down does not count: pruning past its copy would lose that. Backups, archives and pruning pass only recorded ranges, and copy the record. A query reads the segments on one side of a gap, or fails; `audit verify` fails.
- **Open.** Periods after a gap in the control log, in part. `usage --data-dir` continues from the control group's snapshot, because a bill needs only the latest catalog and the restores
  of its range (`TestSnapshotSuppliesTheBillsAfterALostControlSegment`). Archives have no snapshot and guards serve none, and without one the gap may hide a shard
  (`TestPeriodsAfterALostControlSegmentStayReadable`). Reports and exports need the catalog at the gap's end, which a later snapshot does not determine. Logging the whole
  catalog after a loss would cover all of these from then on; it was not built.
- **Test.** `TestLostSegmentBlocksNoLaterBackupOrArchive`, `TestLostRangeIsNeverAnEmptyPeriod`, `TestRangeIsRecordedAsLostOnlyIfEveryMemberLacksIt`, `TestPeriodsAfterAMissingSegmentStayReadable`.
- **Cost.** A read lists a damaged directory up to twice more. The hash chain does not link the two sides of a gap. Earlier releases ignore the file, and refuse a backup with a gap.
