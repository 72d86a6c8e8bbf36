# A partial partition hides another cell's leader from a gateway

- **Found by:** the [independent check](../release-check.md), seed 26. No release had it: 0.3.1 dials every guard.
- **Symptom:** A shard's leader was cut off from five of nine guards and from four gateways for 2.7 s, and kept its majority. One gateway answered 239 requests with `guard_unavailable` (P1), and 15 others over 2 s after their outcome (P4).
- **Cause:** A gateway tested routes only through the guards that it had dialed: its cell's and one fallback. By its log, those were guards 7, 8, 9 and 5, which were all cut off from the leader.
  They answered pings and had a fresh catalog, so the fallback was not replaced.
- **Fix:** After three rounds of echo requests, about 210 ms, a gateway whose route returns no echo also dials the shard's replicas, and tests them as routes. It releases the unused ones after 10 s.
  If the gateway and the leader each reach a majority of the replicas, one replica is in both. Replacing the fallback would find a route only by chance, and dialing at once would add handshakes to every election.
- **Cost:** The first requests wait up to about 400 ms for the new route, which can break a short deadline (P7). During a shard's outage, each gateway with requests for it connects to its replicas. That was not measured with 640 gateways.
- **Tests:** `TestLeaderThatOnlyItsReplicasReachMissesNoFloor` failed 18 of 20 seeds before, and passes 200 of 200. `TestReplicasOfAnotherCellAreDialedOnlyWhileNoRouteReachesItsLeader` and `TestLeaderThatOnlyCommitsSlowlyCausesNoDial` bound the dials.
