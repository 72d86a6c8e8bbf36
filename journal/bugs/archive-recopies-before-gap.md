# `audit archive` copied old segments back before a gap

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** A guard that was down while its peers pruned kept segments 1 to 3. After the archive's 12 oldest segments were deleted, `audit archive` on that guard copied its three back, and `audit verify` reported a gap. `usage --from` failed too, until reads learned to skip gaps. A new archive from that guard had the same gap, and so did one whose copy of older segments failed midway. No data was lost.
- **Cause.** `extendArchive` copied every segment that the archive lacked, oldest first, whether or not it adjoined the archive.
- **Fix.** Segments before the archive's first entry are copied newest first, and only while they are contiguous. `prune` keeps a segment that precedes both the archive and the replica's prune marker, and continues with the later ones instead of failing.
- **Test.** `TestArchiveCopiesNoSegmentBeforeAGap`, `TestFailedCopyOfOlderSegmentsLeavesNoGap`, `TestPruneKeepsSegmentsThatPrecedeTheArchive`.
- **Cost.** Such a guard keeps those segments on disk, unless it is pruned with an archive that has them. An archive that already has the gap keeps it until the segments before it are deleted again.
