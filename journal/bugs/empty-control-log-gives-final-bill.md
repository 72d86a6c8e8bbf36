# A guard that had lost its disk gave an empty, final bill

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** 20 requests were billed. `usage --data-dir` of the recovering guard printed no tenant and `final: true`; `report` and `audit export` were empty too.
- **Cause.** `controlHistory.extend` kept a listing only if it had new entries. An empty log so lost its `MayContinue`, and its catalog had no shard whose end could be checked.
- **Fix.** The first listing is always kept, and a query of a directory whose control log has no shard fails. `final: false` alone would not show in a CSV without rows.
- **Test.** `TestEmptyControlLogGivesNoBillOrReport`.
- **Cost.** None.
