# A right to a credit depended on other tenants

- **Found by:** a review (by a model) of the docs.
- **Symptom:** Beyond 524,288 unfetched results of an account, or 4,096 if others had many, a lost result stayed billed.
- **Cause:** The ledger bounded its memory by settling further completions at once.
- **Fix:** From cluster version 1 it tracks every completion. At the same bound, the leader refuses the account's best-effort requests instead.
- **Cost:** In-floor requests are never refused, so a contract that fetches nothing can hold its floor times the retention in the ledger, at about 130 bytes each. Completions from before 0.4.0 were never tracked.
- **Open:** That refusal still depends on other tenants (`TestRoomForUnfetchedResultsIsIndependentOfOtherTenants`, expected to fail).
- **Attempt:** `experiments/fixed-unsettled-room.patch` gives each account a fixed room. In one ledger, 8 tenants filled theirs (one run). With 4,096 it took 4 MB, but refuses a lone batch at 1/128 of today's size.
  With 65,536 it took 71 MB, and a snapshot 31 MB and 0.24 s. With 524,288, which refuses nothing that passes today, it took 570 MB, and a snapshot 258 MB and 2.0 s.
  Each further tenant or model adds 71 MB on every replica, without a bound. Not kept: a room that is independent of others is either small or unbounded in sum.
- **Test:** `TestResultBeyondAnAccountsRoomCanBeCredited`, `TestAccountWithoutRoomForResultsGetsOnlyItsFloor`.
