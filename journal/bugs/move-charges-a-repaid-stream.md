# A move charged a stream that the gains had repaid

- **Found by:** an independent tester (a model) of the core.
- **Symptom:** In-floor requests got 429 for a stream that had ended 9 s earlier on the former shard.
- **Cause:** The new owner learns of that charge with the next request, and set the gains against it only if the balance was full at that moment.
- **Fix:** From cluster version 1, it uses the last window in which the balance was full.
- **Cost:** It errs in the tenant's favour if some of those gains had paid for other requests.
- **Test:** `TestMoveDoesNotChargeWhatTheGainsHaveRepaid`.
