# Review of risky changes

A model that wrote none of the code read these changes between `598cc12` and `9841f01`, and looked for an order of events that breaks P1 to P6. It found none.
Unless a row names a run, its verdict comes from reading.

| Change | Suspected | Why it holds |
|---|---|---|
| The scheduler runs beside the ledger (`bc106dd`, `c57e111`) | A job is reused while a task holds it | `Finish` is queued before the task that initializes the job again |
| | Requests that are admitted before any is logged exceed a floor, or share a request ID | `Admitter` counts them, a repeated ID waits for the last pass, and the ledger checks each again |
| | The next section's reports close a ticket or evict IDs between a verdict and its record | A candidate's ID has no open ticket unless it is refused, and the prune watermark is constant within a step |
| | A data race, or output that depends on timing | The simulation, changed to give every step a helper goroutine, passed 340 seeds and its test of equal traces under the race detector |
| Workers reject early (`c7cc896`, `d72d268`) | A request runs twice | Only an assignment that the worker sees for the first time is rejected. Its entry then fences every later dispatch |
| Restating (`0e69605`, `f219abe`, `c862360`) | An unanswered watch hides a change | It is unanswered only if the ticket has the same assignment, whose number is committed and never reused |
| | A report or release overtakes its deferred watch | The watch then gets the closed ticket, and the release is sent again behind it |
| | `Synchronized` is set while attempts wait for the send window | True, and the protocol's comment said otherwise. Their tickets lose a holder, are fenced, and are held again on the resend. A shared ticket whose other client has left can be cancelled, explicitly |
| | The leader's request to shed refuses an in-floor request | Gateways shed only what they already classify as best-effort |
| Replies are encoded after the proposal (`488c769`) | A reply leaves before its commit | They are queued behind the step's entries |
| Leases (`0e0e4b9`) | Repeated elections keep a dead worker live | `RenewedAt` advances only in a change that lists every silent worker |
| Recovery (`1955b44`) | The smaller gap hides an old disk | The base at startup is still the disk's own sequence. A higher record of another process starts the recovery again |
| Cluster time (`e49eb8f`, `2218de2`) | A restart after an outage of under 30 minutes catches up gradually | An unsynchronized clock starts at the median, and the log's time does not synchronize it |
| Record format 2 (`9552053`) | Old or mixed logs | Each entry has its version. `TestReleasedDataOpens` passed for both releases; it appends to their logs, then exports, verifies and replays them |
| Node protocol | A changed message without a new version | It is 4, and the changelog has the upgrade step |
| An export fails at a pruned admission (`9841f01`) | It also fails `usage`, or on a log that was never pruned | Only an export reads backwards, and the first entry of a whole log follows no decision. A filtered export also fails for another tenant's ticket, which it cannot recognize |

One cost was not documented. While cluster time follows a forward step, for up to two hours, a window lasts 0.8 s. Floors then admit 25% more requests a second,
which is all the headroom that P7 assumes. No run offered that load; [the docs](../docs/failures.md#guards) now state the rate.
