# Moving a replica raised a false floor alert

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** `member remove GUARD --groups shard-0` raised `FloorguardFloorMissed` for a moved tenant that sent no request.
- **Cause.** A contract's counters were sums over the current local replicas. One fell from 20 to 10, which `increase()` reads as a restart and 10 new misses. A replica that loads a snapshot lowers the sum in the same way.
- **Fix.** The guard accumulates each replica's increases, so all four counters fall only with the process. Names and labels are unchanged.
- **Test.** `TestContractCountersNeverDecrease`.
- **Cost.** Two map entries for each contract. A guard omits what a replica counted in up to 10 s before it closed; the other replicas have that.
