# The guard pattern: who checks whom

**Problem.** A learned admitter is sometimes wrong, and a scheduler of a few thousand lines will have bugs. Neither may
cost a tenant its floor. The part that must be right has to be small.

**Options.** None of these was benchmarked against another; the choice follows from what each can guarantee.

1. *Log the inputs, and let every replica run the scheduler.* Every scheduling change becomes a format change, mixed
   releases diverge, and an auditor needs the scheduler. Rejected.
2. *Log decisions, and void bad ones at apply time.* A void record then stays in the log, every reader has to run the
   ledger to know it is void, and the leader's working state is wrong from that record on.
3. *Log decisions, and run the ledger twice on the leader.* The working state is a clone of the ledger. A record that the
   clone voids is never proposed. Replicas still run the same checks. Chosen.

Option 3 costs a second apply on the leader (on another goroutine) and one clone per election. It removed a whole
mechanism: there is no separate "leader's view" of counts to keep in step with the ledger, and no void record.

**A consequence.** The first plan had a voided attempt decided once more by the baseline. Admission reads neither the
learner nor the scheduler for a class, so a second decision would be the same as the first. The attempt is answered
`guard_unavailable` at once, and a metric counts it.

**Ticket ownership is volatile.** The first sketch logged an owner for each ticket, takeovers and cancellations. Only one
safety rule needs any of it: a gateway's "I never sent it" is a proof only if no other gateway was told the assignment.
That is one bit (`Attach`). Holders live in the leader's memory and are restated after each election.

**No outcome acknowledgements.** Workers were to report outcomes that gateways left unacknowledged, which needs one more
message per request. Instead the leader probes tickets that have no holder, and the assignment watermark tells the worker
what it may forget. The steady state has one frame each way between gateway and worker.
