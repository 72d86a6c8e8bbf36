# Backups from both sides of a full move elect two leaders (open)

- **Found by** an independent tester (a model) of the restore.
- **Symptom.** A shard had moved from guards 1-3 to guards 4-6. The former restored a backup from before the move, and the latter one from after it. Both sets resumed, and each elected a leader, in the same term.
  In a run with a later `member add` of guards 1-3, the stale set took the shard over, and the count of confirmed bills fell from 232 to 93.
- **Cause.** `resumeRestoredGroup` resumes once all voters of its own log wait. It consults the catalog's hosts only if they omit a minority of those voters, so two disjoint sets never hear of each other.
- **State.** Open, and found after the release's code was final. No fix was tried; [the last change of these rules](restore-from-different-backups-stalls.md) caused four regressions and was undone.
  The procedure has always required the same backups on all guards, but nothing checks that. `docs/operations.md` now also names the consequence.
- **Test.** `TestBackupsFromBothSidesOfAFullMoveElectOneLeader`, expected to fail. It shows the second leader in the replication simulator; only the tester's script showed the lost bills.
