# A replay stated a remaining floor of 0

- **Found by:** a tester (a model), as a lead.
- **Symptom:** `x-ratelimit-remaining-requests: 0` with an unused floor.
- **Cause:** The leader sets that count only for a new admission.
- **Fix:** A replay omits the header, because a former shard may answer it without the window's counts.
- **Test:** `TestLookupsAndReplays`.
- **Cost:** None.
