# One lost segment blocks every later backup and archive (open), and blocked every bill

- **Found by** an independent tester (a model) of the operator's tools. The unreadable bills were found while reproducing it.
- **Symptom.** After one inverted byte in an unarchived sealed segment of a sole guard, or of all three, `backup` and `audit archive` always fail, and `audit prune` stops at the gap. `usage` failed too, for every period. Requests are served, and `status --check` passes.
- **Cause.** A replica accepts a range that no peer has, but keeps that knowledge in memory only. The code that reads its directory required one unbroken hash chain.
- **Fix.** For reads only: a shard's history starts after its last gap, as if the rest were pruned. A query that needs an earlier entry fails, and so does `audit verify`.
- **Open.** Backups, archives and pruning, reads of the periods before a gap, and a gap in the control log. No change to them was tried. On disk, a lost range looks like one that a peer is about to supply, so accepting every gap would let a backup or an archive of a replica under repair omit history that exists, and let `restore` accept a damaged backup. A fix needs a stored record of lost ranges in data directories, backups and archives.
- **Test.** `TestPeriodsAfterAMissingSegmentStayReadable`. `TestLostSegmentBlocksNoLaterBackupOrArchive` is expected to fail.
- **Cost.** A read lists a damaged directory once more.
