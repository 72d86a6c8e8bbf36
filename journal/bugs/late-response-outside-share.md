# A delayed response beyond the slot share counted as a miss within it

- **Found by** a developer (a model), in the fix of `late-response-counted-on-time.md`. It was shown on a constructed log, not on a running cluster.
- **Symptom.** `report` added such a response to `conforming_missed` but never to `outside_share_missed`, so a complete row showed a miss that P7 does not cover as one that it does.
- **Cause.** A gateway's count of late responses does not say which tickets they were.
- **Fix.** The report derives the split from the window's tickets. Where they allow several splits, it gives the lowest `outside_share_missed` and marks the row incomplete.
- **Cost.** Such rows are incomplete.
- **Test.** `TestLateResponseBeyondTheSlotShareIsNoMissWithinIt`.
