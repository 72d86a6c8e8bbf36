# A zone that returns on saturated cores makes a shard miss floors

- **Found by:** a developer (a model), with `test/faults/testdata/zone-returns.yaml`: 4 shards, 12 guards and 12 gateways on 3 cores, through six losses of a zone.
- **Symptom:** Healthy gateways answered `guard_unavailable` about a second after the zone's processes had started again.
- **Cause:** The cores are saturated. Twelve guards use over a core without any load. At a return, 1 to 2% of the time was idle, and a guard's threads waited for a core about 15 times as long as they ran.
  A shard then has only two working replicas, and needs both. In the traced case its follower was silent for 276 ms during a handover, an election followed, and the shard decided nothing for 1.3 s. The other three shards continued.
- **State:** Not fixed. `TestReturningZoneMissesNoFloorOnSaturatedCores` is expected to fail. Four shards were not run with spare cores, so this does not explain the misses on separate machines.

| Run, one each | Steal | Missed floors |
|---|---|---|
| Unchanged | 0%, 10 to 22%, 0% | 15, 17, 0 |
| 2 shards and 6 gateways, with about 15% of the time idle | 3 to 22% | 0 |
| No loss, but 22 busy processes for 1 s at the time of each return | 1 to 5% | 0 |
| No handovers to a faster peer | 0% | 1 |

**Wrong guess: the handovers.** The saturated run had 36 of them. Three failed, and two of those coincided with missed floors. But a build without them missed a floor too, and its control run missed none, so they stay.
