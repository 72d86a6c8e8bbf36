# A duplicate that overtook a cancellation got its stream free

- **Found by:** an independent tester (a model) of the billing fixes. Release 0.4.0 does the same.
- **Symptom:** A client left a stream before any content, and at once repeated it with its request ID. The repetition got up to 1,900 tokens, and the cancellation was unbilled: in 1 of 300 tries, and 16 of 16 if the leader's stop was delayed.
- **Cause:** The stop said "unbilled", since the ticket's only client had received nothing. The duplicate attached before it arrived.
- **Fix:** A worker to which a duplicate has attached decides the bill from the gateways' statements, as for any shared ticket.
- **Cost:** Such a cancellation waits for those statements, for at most 0.5 s.
- **Test:** `TestContentOfADuplicateThatOvertakesAStopIsBilled`.
