# A bill before a lost segment omitted the tickets that ended after it

- **Found by** an independent tester (a model) of storage.
- **Symptom.** `usage --to` of a range before a lost segment succeeded, and billed none of 3 completed requests. `report` counted them as open.
- **Cause.** The query read only the segments before the gap, and checked only that they have the range's decisions.
- **Fix.** `usage` and `report` fail if a selected ticket is open at the gap, and name the latest `--to` that excludes it.
- **Cost.** They also fail if the outcome follows the gap: no query reads across one.
- **Test.** `TestTicketThatIsOpenAtALostRangeFailsItsQueries`.
