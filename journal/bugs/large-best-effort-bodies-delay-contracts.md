# Large best-effort bodies made contracts late

- **Found by:** an independent tester (a model) of the system's limits.
- **Symptom:** 200 batches of token IDs at once made 54 to 75 requests of a contract late. So did `flex` bodies from 39 tenants with idle contracts (17%), and images of 7 MB on a worker (10 to 32%).
- **Cause:** Each body was read, parsed or translated on a goroutine of its own, without a bound or a priority.
- **Fix:** That work runs in [turns](tls-handshake-collapse.md), in which tenants rotate. A gateway refuses a body that gets no turn in time, and a worker ends the wait when the job is cancelled.
  No request was then late, with a p99 of 95, 131 and 119 to 147 ms. Without the worker's part, the images gave 219 to 503 ms.
- **What failed:** In about half of the runs with images, also on 0.4.0, the clients resend each refused body at once, and discarding those fills the gateway's two cores. Contracts stay on time, but few images complete.
  A shared read budget for the sockets of refused clients did not end that in two runs of three, and was not kept.
- **Cost:** Of the 200 batches, 102 got 429 because they waited for a second.
- **Tests:** `TestOnlyLargeBestEffortBodiesWaitForATurnAndACancellationEndsTheWait`, `TestLongBulkTurnBlocksNoOtherPriority`, `TestFlexBodiesLeaveTheInFloorLaneAndLoseTheImmediateRead`.
