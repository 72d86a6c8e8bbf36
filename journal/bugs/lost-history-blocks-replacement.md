# A gap in the audit history kept a dead guard from being replaced

- **Found by** an independent tester (a model) of the operator's tools. The [check for complete replicas](replacement-loses-audit-history.md) caused it.
- **Symptom.** With one segment missing on all replicas and one guard dead, `member add` never ended. After a restart, neither did `member remove`.
- **Cause.** History counted as lost only once every member had answered.
- **Fix.** A member that the leader sees as down need not answer. Once it is live again, the others count as incomplete until they have asked it.
- **Test.** `TestDeadVoterIsReplacedAlthoughASegmentIsLost`, `TestSegmentOfAReturningVoterIsNoLongerLost`.
- **Cost.** A guard that is down can be removed although its disk may have the only copy of a segment. `status` warns of the gap.
