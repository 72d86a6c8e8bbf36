# A 4xx event after a cancellation gave a bill of zero tokens

- **Found by** an independent tester (a model) of clients and connectors.
- **Symptom.** From reading: a cancelled stream with delivered output would be billed 0 tokens, not marked as estimated. No real server was seen to send such an event.
- **Cause.** A completion with a 4xx status had no token counts, and the host takes a cancelled job's bill from its completion.
- **Fix.** A completion after any content has its counts.
- **Test.** `TestClientErrorEventKeepsTheTokenCounts`.
- **Cost.** None.
