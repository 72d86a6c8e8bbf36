# A `result_unavailable` that met a guard failure was never credited

- **Found by:** an independent tester (a model) of the core, from recorded histories.
- **Symptom:** The guards were killed during the lookup of a lost result. 5 of 5 results stayed billed.
- **Cause:** The report of the failed read belonged to the request, which ended at its timeout.
- **Fix:** The report moves to the session's settlement queue, and is repeated until it has committed.
- **Cost:** A gateway that dies before any leader returns still loses it. The client's next request reports it again.
- **Test:** `TestFailedReadIsReportedUntilItIsLogged`, and `TestEveryCompletionEndsInOneJustifiedSettlement` (2 of 16 seeds failed before).
