# Results that had merely expired were credited

- **Found by:** two independent testers (models), of the core and of the operator's procedures. The case of elections was known.
- **Symptom:** In a shard without a gateway of its own cell, as every removed one is, 73 of 73 expired results were credited. So were all for one retention after any election.
- **Cause:** A retention restarts after an outage. The leader took the lack of sessions for one, although gateways of other cells close idle sessions, and a new leader assumed one.
- **Fix:** The Counts that each gateway sends every second show that clients can fetch. From cluster version 1, the ledger keeps the end of the last gap of over 3 s between them, which a new leader inherits.
  Tickets from before a restore keep the old rule, since the log lacks the end of its suspension.
- **Cost:** Two numbers in a snapshot. An outage below 3 s no longer restarts a retention.
- **Test:** `TestResultExpiresInACellWithoutAGateway`, `TestOnlyAnOutageRestartsTheRetentionOfANewLeader`, and `TestEveryCompletionEndsInOneJustifiedSettlement` (12 of 16 seeds failed before).
