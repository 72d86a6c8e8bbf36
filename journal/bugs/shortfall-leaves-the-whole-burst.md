# A shortfall left a token floor's whole saved burst usable

- **Found by:** an independent tester (a model) of the core.
- **Symptom:** With a quarter of its floor reserved, a contract spent all of its savings as assured, a quarter in each window.
- **Cause:** The backed share of the burst limited each window, not the carry.
- **Fix:** From cluster version 1 it limits the backed carry. The rest stays owed, and returns with the capacity.
- **Cost:** None.
- **Test:** `TestShortfallBacksOnlyItsShareOfTheSavedBurst`.
