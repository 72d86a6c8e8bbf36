# A stream was cancelled under a duplicate's connected client

- **Found by:** an independent tester (a model) of request histories.
- **Symptom:** One client left while the other's gateway was cut off from the guards. The other got `cancelled` after about 60 of 300 tokens.
- **Cause:** The leader took a holder that it could not hear for one that had left.
- **Fix:** The Stop of a shared ticket is conditional: the worker ignores it while an attached gateway has a client, and a restated hold withdraws it.
  `DELETE` stays unconditional.
- **Test:** `TestConditionalStopWaitsForTheLastClient`, `TestRestatedHoldWithdrawsACancellationExceptThatOfDelete`.
- **Cost:** One more message for each departure. If the other gateway died, the stream runs, and is billed, for a few seconds more.
