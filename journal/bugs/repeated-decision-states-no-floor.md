# After a failover, a response stated that no floor remained

- **Found by:** two independent testers (models), of the core and of contracts.
- **Symptom:** `x-ratelimit-remaining-tokens: 0` with a reset of 500 s, at a balance of over 500,000.
- **Cause:** A repeated decision has no remaining floor, and the gateway printed the zero. So it did for a conflict, and for its own 503 and most of its 429s.
- **Fix:** The header is sent only with a first decision on a new request, or if the leader has stated that the window's floor is full.
- **Tried:** Omitting it for every attempt that was sent twice. That also removed it for 10 minutes after a move, in which each attempt passes two shards.
- **Cost:** Responses that span a failover lack the header.
- **Test:** `TestOnlyAFirstDecisionOnANewRequestStatesTheRemainingFloor`, `TestRedirectedAttemptStatesTheRemainingFloor`.
