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

## `wrong_window` on a saturated machine

One run of `tenfold-nodes.yaml`, which restarts every guard, had 231 requests in a window outside their lifetime. That run's files are gone, but 9 guards and 48 gateways on one
saturated core reproduced the rule, with windows that ended before the send. The checker was right: cluster time was behind UTC.

- The control leader took the midpoint of a round trip as the time of a peer's wall clock reading. When a process waits for a core, the two directions differ by
  hundreds of milliseconds. After a restart of all guards that error became cluster time at once, and was slewed away at 5%.
- A restarted follower began at the lower bound of its first round trip, and gateways follow it back when no guard is steady.

A round trip now only bounds a reading, and the guard's own wall clock chooses within the bounds. Clocks that agree then give no error at any delay, and a
wrong one costs at most a round trip. The two changes were not measured apart.

| Three guards restarted, then each stopped for 0.1 to 0.5 s at a time for 6 s; 5 runs | Largest offset, sampled each second | `wrong_window` |
|---|---|---|
| Before | 3, 72, 101, 2 and 202 ms | 0, 0, 14, 0 and 98 |
| After | 0 ms in all | 0 |
