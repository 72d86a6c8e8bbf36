# The bill of a period that a restore had lost was final

- **Found by** an independent tester (a model) of recovery.
- **Symptom.** After 30 completions and a restore of an earlier backup, `usage` of their period printed 0 bills with `final: true`.
- **Cause.** `final` considered only open tickets and the ends of the logs.
- **Fix.** The control log has each restore's lost period. A range that overlaps one, or whose ticket was open at its start, is not final, and has `lost_data`.
- **Cost.** Such a range never becomes final, for any tenant. If the end of a restored shard's log is unknown, neither does any earlier range.
- **Test.** `TestPeriodThatARestoreLostIsNotFinal`.
