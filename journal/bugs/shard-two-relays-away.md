# A shard two relays away from the control leader admitted nothing

- **Found by:** an independent tester (a model) who reviewed the control relay.
- **Symptom:** The control leader reaches only one other voter, which reaches only the third, which reaches all other guards. Every group has a majority, but 32 of 32 requests got `guard_unavailable`.
- **Cause:** `findRelay` considered one hop, and a relay forwarded once. The guards behind the third voter got no control log, so their shards' leases ended.
- **Fix:** Each pong also gives the lengths of the guard's routes to its silent peers, and a guard takes the shortest. A frame is forwarded only along a route that gets shorter, so none circulates.
  The routes to a failed guard grow with each ping, and end when they are too long for the cluster.
- **Cost:** A list in each pong and a count in each relayed frame (node protocol 6). A route takes one ping interval for each relay to form.
- **Test:** `TestShardTwoRelaysFromTheControlLeaderAdmits` on processes, and `TestRelayedFrameFollowsOnlyARouteThatGetsShorter`.
