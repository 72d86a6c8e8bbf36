# A decrease of `request_timeout` was forgotten

- **Found by:** the developers (models) of three earlier fixes, as their limits.
- **Symptom:** An election or a second decrease within the margin failed the overdue streams unbilled. A former shard expired, with a tenant's unfetched results, early by the amount of a decrease.
- **Cause:** Only a shard leader's memory had the decrease, and only the last one.
- **Fix:** The catalog derives `TimeoutDecrease` from each change of the settings. One within the margin of another keeps the longer previous value. A new leader starts the margin again, unless the log shows that a leader outlasted it.
  No former owner expires until the longest result retention has passed since the margin.
- **Cost:** Three fields in the catalog's format, from cluster version 1; before that, a catalog from a snapshot lacks them. An election soon after a decrease gives a stream a second margin, never beyond the previous value.
  Each decrease delays the expiry of former owners by up to the result retention and 7 s.
- **Test:** `TestStreamKeepsItsMarginAfterASecondDecrease`, `TestStreamKeepsItsMarginAfterADecreaseAndAnElection`, `TestFormerOwnerOutlastsAResultFromBeforeADecreaseOfTheTimeout`; `TestElectionLongAfterADecreaseExtendsNoStream` for P4.
