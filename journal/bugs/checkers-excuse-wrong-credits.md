# The checkers excused wrong bills and credits

- **Found by:** a review (by a model) of the tests.
- **Symptom:** From reading. Both checkers accepted a credit after any error of a client, although a client with a key can ask again. `bench` accepted any bill of a paused gateway, and had no rule for `result_unavailable`.
  The black-box check accepted a billed `timeout` at any age, and `billed: false` long before a credit.
- **Cause:** The excuses were written for the product as it behaved.
- **Fix:** Each now needs the cause that the docs state, at the right time. The rule for `result_unavailable` applies only to runs that outlast a retention.
- **Open:** The audit export has no deliveries or expiries, so only the simulation checks that each completion has a logged settlement.
- **Test:** Three more histories in `TestEachBrokenHistoryFailsItsPromise` and `TestKeylessRequestsAreJoinedAndChecked`; `TestLookupShowsACreditOnlyFromItsTime`.
