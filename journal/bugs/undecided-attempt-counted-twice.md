# Duplicates and timed-out attempts were counted as new requests

- **Found by** independent testers (models) of request histories, the operator's tools and the dashboard.
- **Symptom.** 60 served requests gave `offered` 120 and `floor_missed` 60. After a commit stall, 522 requests gave `offered` 716 and no missed floor. The rows were marked complete.
- **Cause.** A gateway counted every attempt without a decision as shed, also one that a leader had received, or whose key already had a ticket.
- **Fix.** The gateway marks such attempts. They count as `unconfirmed`, not as `offered`; `floor_unknown` bounds the floors that they missed; the row is incomplete; `status` and the alert `FloorguardFloorUnknown` report them.
- **Cost.** Keyed requests in an outage, and all those of its first second, are unknown instead of missed. The flags are new in shard entry version 4; older entries count as before.
- **Test.** `TestCountsMarkAttemptsThatMayBeDuplicatesOrAreOversized`, `TestReportCountsEachRequestAtMostOnce`, `TestShedThatMayBeADuplicateIsNoMissedFloor`.
