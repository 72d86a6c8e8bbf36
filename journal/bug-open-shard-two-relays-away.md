# A shard two relays away from the control leader admits nothing (open)

- **Found by:** an independent tester (a model) who reviewed the control relay.
- **Symptom:** The control leader reaches only one other voter, which reaches only the third, which reaches all other guards. Every group has a majority, but 32 of 32 requests got `guard_unavailable`.
- **Cause:** `findRelay` considers one hop, and a relay forwards once. The guards behind the third voter get no control log, so their shards' leases end.
- **Fix:** None. It needs routes of several hops, and was not attempted.
- **Cost:** Availability until a link is repaired.
- **Test:** `TestShardTwoRelaysFromTheControlLeaderAdmits` is expected to fail.
