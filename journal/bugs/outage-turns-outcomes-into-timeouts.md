# After an outage, streams that had ended in time were unbilled timeouts

- **Found by:** an independent tester (a model) of the core, from recorded histories.
- **Symptom:** The guards were paused for longer than `request_timeout`. 4 to 8 of 8 delivered streams were free.
- **Cause:** The first sweep failed overdue tickets before any report was read.
- **Fix:** After an outage, an overdue ticket's worker is asked for its outcome. The leader waits for half as long as the outage lasted, and at most 2 s.
- **Tried:** A fixed wait of 2 s after any election. A seed of the simulation then had a ticket open for 1.6 s past `request_timeout`, with a majority throughout.
- **Cost:** A ticket whose worker is silent too times out that much later.
- **Test:** `TestOverdueTicketTakesTheOutcomeThatWaitedInAnOutage`, and `TestEveryCompletionEndsInOneJustifiedSettlement` (6 of 17 seeds failed before).
