# A report skipped a segment that only one replica had as corrupt

- **Found by** an independent tester (a model) of storage, as a lead from the code.
- **Symptom.** If one replica's copy was corrupt and the reads from the others failed, the read counted as corrupt. A report skips such a segment outside its scan, with the gateways' counts in it.
- **Cause.** The joined errors of all replicas matched `wal.ErrCorrupt` if any of them did.
- **Fix.** They match only if all do.
- **Cost.** While a replica is down and the others' copies are corrupt, a report with `--cluster` fails.
- **Test.** `TestCorruptSegmentIsDistinctFromAFailedRead`.
