# A right to a credit depended on other tenants

- **Found by:** a review (by a model) of the docs.
- **Symptom:** Beyond 524,288 unfetched results of an account, or 4,096 if others had many, a lost result stayed billed.
- **Cause:** The ledger bounded its memory by settling further completions at once.
- **Fix:** From cluster version 1 it tracks every completion. At the same bound, the leader refuses the account's best-effort requests instead.
- **Cost:** In-floor requests are never refused, so a contract that fetches nothing can hold its floor times the retention in the ledger, at about 130 bytes each. Completions from before 0.4.0 were never tracked.
- **Open:** That refusal still depends on other tenants (`TestRoomForUnfetchedResultsIsIndependentOfOtherTenants`, expected to fail). No fix was built: a fixed bound of 4,096 would refuse asynchronous batches that pass today,
  and one of 524,288 lets each tenant and model take 68 MB on every replica.
- **Test:** `TestResultBeyondAnAccountsRoomCanBeCredited`, `TestAccountWithoutRoomForResultsGetsOnlyItsFloor`.
