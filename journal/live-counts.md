# Live counts that agree with the clients

## Problem

Status, the metrics and the dashboard had their own rules, apart from those of `report`, and each rule hid some misses.

- Outcomes were counted in the window of arrival. Status read the last window and the page the last four, so an 8 s request
  was never late, and latency was blank from 2.5 s.
- The page summed its own polls, of at most 14 windows. A reload lost the minute, and so did an outage of over 14 s.
- Late counts of a gateway were compared with the ledger's plans, which reach back only 7 s after a change.
- Requests that a gateway refused before it read the body had model 0, and belonged to no contract.
- A client that timed out was `cancelled`, which was no miss.

The last commit with that design is 05e2e58.

## Options

| Question | Option | Result |
|---|---|---|
| Window of an outcome | Arrival, with a longer ring | Rejected: a request of 9 minutes leaves any ring before it ends |
| | Outcome, plus a scan of the open tickets when the counts are read | Chosen. No state for each ticket, and right at any length. Single windows differ from `report`; totals do not |
| Who sums the minute | The page, fetching again after a gap | Rejected: with a dead gateway it would fetch 120 windows of every contract each second, for 5 minutes |
| | The guard; the page fetches windows only for its 11 visible contracts | Chosen. The page keeps no contract state |
| Length of the health period | 60 s | Rejected: each step of a rolling restart or a recovery would wait a minute |
| | 10 s, with the minute's counts beside it | Chosen. A contract whose requests are over 10 s apart is healthy between its misses |
| Unknown counts | A second rule for the live counts | Rejected: the guard now runs the tracker of `report` |
| Fallback reason | Log each change | Rejected: `learner_mode` records are switches, and readers count them |
| | Read it from the leader | Chosen |
| Slot share | Borrowed priority in the `assign` record | Works for old logs, but misses tickets that time out in the queue, and includes those decided late |
| | That, without the late ones, plus a flag in the decision | Chosen |
| Running stream without a first token | Count it when it ends | The first design. 20 streams were 10 s past their deadline, and `status --check` passed |
| | Report every first token to the shard | Rejected: a message and a record for each stream |
| | The gateway lists only the late ones, in its counts of each second | Chosen. A replica that starts from a later snapshot counts them when they end |
| Recreated tenant | Same name in `usage`, with an ID column | Rejected: a script that bills by name would charge the new tenant |
| | `NAME#ID` for the deleted one | Chosen |

The rejected options were reasoned about, not built.

## Measurements

| Input | Clients saw | Shown |
|---|---|---|
| Capacity declared twice too high, 375 requests of 1 s | 228 late, 27 failed | 255 in status and in `report` |
| All guards paused for 21 s at 90 requests/s | 1,819 refused | 1,819 in the metric and in `report` |
| A log of 05e2e58: 360 requests of 1 MB under a floor of 40 | Not recorded | 93 shed and missed; 05e2e58 shows 0 |

## Wrong guesses

- A shed as `overloaded` without a model was first counted as a possible miss. The gateway uses that cause only for bodies
  over every contract's limit, so oversized uploads would have raised the alert.
- A counter of missed floors cannot simply follow the windows: a delayed admission lowers a window's count. Reporting the
  highest total so far would hide later misses, so the counter adds only the increases, and may be too high.
- A stream's first token was derived from the time of its outcome, less the rest of its execution. A guard pause of 3 s then made
  a stream late whose client had the token at once. The gateway now reports when it passed the token on.
- A restarted guard applies its log again, and its counters rose from 0, which raised the alert. They now skip those entries.
