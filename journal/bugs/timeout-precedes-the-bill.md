# The leader's timeout came before a stream's bill

- **Found by:** an independent tester (a model) of clients' histories.
- **Symptom:** On a worker with `--cancel-delay never`, a stream that was read until `request_timeout` (371 tokens) and one that its client abandoned (95) were unbilled timeouts.
  So was a stream of 4,493 tokens after `request_timeout` was lowered, and about half of 60 streams that had waited for a slot (none since the fix).
- **Cause:** The leader fails a ticket unbilled at its timeout. The worker's outcome waited for the executor and the gateways until the worker's own deadline, which is always a little later.
  The worker also took its margin from `Assignment.Timeout`, which is only the remaining time, under the setting of that moment.
- **Fix:** A stopped stream waits for its executor ([not its gateways](margin-cut-the-wait-for-offsets.md)) only for half of what remains of its margin. Within the margin the leader's `Stop`s have the time left (cluster version 1), which corrects the worker's margin and deadline.
  After a decrease, the leader gives assigned streams one margin of the new value. A stream that starts within the margin keeps half of its time, so that a short one still completes.
- **Considered, not built:** Waiting for the worker after the timeout breaks P4. An early `StopTimeout` ends requests that could still complete, and makes a worker of 0.4.0 drop bills that it would have made.
- **Cost:** One `Stop` every 300 ms for a stream in its margin. The leader counts an uncancellable stream's slot as free up to 2.5 s earlier; the worker still enforces its slots.
  A stream that is older than a lowered timeout ends at its next token, or after at most 5 s. The margin is now at least 125 ms, or half of the job's time.
- **Limit:** A leader that was elected within that margin did not know of the decrease, and failed the overdue streams unbilled. [Fixed since](decrease-of-the-timeout-is-forgotten.md).
- **Test:** `TestStoppedStreamIsBilledBeforeTheTimeoutOfItsTicket`, `TestCancelledStreamIsBilledBeforeALoweredTimeout`, `TestWorkerOfAStreamGetsAWholeMarginBeforeTheTimeout`.
