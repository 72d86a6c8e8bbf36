# What a window is

**Problem.** "5,000 requests in every second" needs one definition that a tenant, the ledger and an auditor all compute
alike, through a failover.

| Option | Result |
|---|---|
| Sliding window | Cannot be kept with bounded capacity: after any refusal, some window has a full offer and too few admissions. |
| Fixed, by the leader's decision time | A failover of 100 ms moves the end of one window into the next, which then refuses requests that were in-floor when they arrived. |
| **Fixed, by the gateway's arrival stamp** | Chosen. A delayed decision counts in its own window. |

The cost is that the ledger keeps eight windows of counts per contract, and must bound stamps: 5 s old, 1 s ahead.

The stamp is cluster time, not the gateway's wall clock: a gateway 3 s off would otherwise spend another window's floor.
A round trip bounds the offset on both sides, and the estimate moves only as far as the bounds require. That needs no
filter for slow round trips, since a slow one has wide bounds and changes nothing.

Each guard could compute the median wall clock by itself, without a leader. With two of three guards alive the median is
ambiguous, and the two could settle on different values, so the control leader defines the time.
