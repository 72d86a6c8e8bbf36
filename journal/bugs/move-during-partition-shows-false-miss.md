# A move during a gateway's partition showed missed floors that were met

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** `report` had no missed floor; `status`, the dashboard and `floorguard_floor_missed_total` had 140.
- **Cause.** The gateway logged its refusals on the former shard, which compared them with its own admissions, 0.
- **Fix.** Refusals of a window in which another shard may have decided count as unknown, and mark the minute incomplete. An exact sum is not available to the metrics, because a guard need not host both shards.
- **Test.** `TestShedInAWindowOfAnotherShardIsNoMissedFloor`.
- **Cost.** Such refusals raise `FloorguardFloorUnknown`, whether or not the floor was missed. `report` is exact.
