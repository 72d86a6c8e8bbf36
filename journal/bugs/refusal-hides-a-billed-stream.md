# A suspension or a removed model made a billed stream unreadable

- **Found by:** two independent testers (models), of the core and of contracts.
- **Symptom:** The replay, which is the only way to read a stream, got 403 or 404.
- **Cause:** The gateway refused before it looked up the key.
- **Fix:** A keyed request is looked up first. If its key is taken, it goes to the leader without a model, which can only replay it, so a key that becomes free meanwhile admits nothing.
- **Cost:** Such a refusal reads the body and takes a round trip, within the quota of lookups. Without the guards it is 503. A body above a lowered size limit is still refused unread: comparing it with the ticket's means reading it.
- **Test:** `TestSettlement`, `TestAttemptWithoutAModelOnlyRepeatsATicket`.
