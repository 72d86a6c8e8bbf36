# A partial partition hides another cell's leader from a gateway

- **Found by:** the [independent check](../release-check.md), seed 26. No release had it: 0.3.1 dials every guard.
- **Symptom:** A shard's leader was cut off from five of nine guards and from four gateways for 2.7 s, and kept its majority. One gateway answered 239 requests with `guard_unavailable` (P1), and 15 others over 2 s after their outcome (P4).
- **Cause:** A gateway tested routes only through the guards that it had dialed: its cell's and one fallback. By its log, those were guards 7, 8, 9 and 5, which were all cut off from the leader.
  They answered pings and had a fresh catalog, so the fallback was not replaced.
- **Fix:** After three rounds of echo requests, about 210 ms, a gateway whose route returns no echo also dials the shard's replicas, and tests them as routes. It releases the unused ones after 10 s.
  If the gateway and the leader each reach a majority of the replicas, one replica is in both. Replacing the fallback would find a route only by chance, and dialing at once would add handshakes to every election.
- **Cost:** The first requests wait up to about 400 ms for the new route, which can break a short deadline (P7). During a shard's outage, each gateway with requests for it connects to its replicas. That was not measured with 640 gateways.
- **Tests:** `TestLeaderThatOnlyItsReplicasReachMissesNoFloor` failed 18 of 20 seeds before, and passes 200 of 200. `TestReplicasOfAnotherCellAreDialedOnlyWhileNoRouteReachesItsLeader` and `TestLeaderThatOnlyCommitsSlowlyCausesNoDial` bound the dials.

## Attempts to shorten the wait

The longest added latency in ms, for five seeds of `TestPartialPartitionDelaysNoRequestOfAnotherCell`, which allows 200 more than without the partition:

| Design | Seed 0 | 3 | 9 | 12 | 19 |
|---|---|---|---|---|---|
| Shipped | 354 | 348 | 376 | 389 | 450 |
| A replica is tested at its first pong, not in the next round (`experiments/test-new-replicas-at-once.patch`) | 290 | 11 | 319 | 340 | 414 |
| That, with dials after two rounds | 195 | 43 | 229 | 258 | 326 |
| That, with dials after one round | 18 | 11 | 100 | 170 | 241 |

Only the last row comes near the bound. Until an election ends, a gateway's input is the same as in this partition, and the second round begins well before that. So every election would make all gateways with requests for the shard dial its replicas,
and handshakes in an election have collapsed gateways. The first change alone keeps no deadline of 300 ms. None is shipped, and the test is still expected to fail.
