# The independent check of 0.4.0

A model that wrote none of the product wrote a load generator, a fault injector, a model server mock and a checker, in one Go program that imports nothing of the product.
It uses neither `floorguard bench` nor its checker. The program is not in this repository.

## Result

On the frozen code, of 7 new seeds, **1 passed, 3 failed and 3 were void.** None had a lost decision or result, a double run, a wrong bill or a preempted conforming request, beyond the [excused differences](#excused-differences).
**One broke P1:** in a partial partition, a gateway answered `guard_unavailable` for 3 s although a majority was reachable. The other two failures were answers 4 ms beyond the checker's limit.
The table sums the 4 that were not void.

| Promise | Checked | Faults and operator actions meanwhile | Excused | Violations |
|---|---|---|---|---|
| P1 | 107,006 requests | 523 | 3,925 | 239 |
| P2 | 45,755 samples and requests | 523 | 0 | 0 |
| P3 | 339,532 executions | 523 | 0 | 0 |
| P4 | 341,658 tickets | 523 | 7 | 18 |
| P5 | 338,077 executions | 523 | 0 | 0 |
| P6 | 480,424 answers | 523 | 0 | 0 |
| P7 | 116,488 requests | 523 | 738 | 0 |
| P8 | 7,005 requests | 44 | 0 | 0 |
| P9 | 410,887 answers | 523 | 0 | 0 |
| P10 | 50,428 streams | 522 | 150 | 0 |
| Token floors | 45,243 decisions | 523 | 0 | 0 |
| No preemption | 125,001 tickets | 523 | 0 | 0 |
| Bills | 341,658 tickets | 523 | 46 | 0 |
| Credits | 2,021 credited or undelivered completions | 482 | 1,213 | 0 |
| Figures | 22,059 rows and minutes | 523 | 14 | 0 |
| Nodes | 563 faults of a node | 479 | 0 | 0 |

## Method

Each history is about 4 minutes of open-loop load on 31 unchanged processes, which share 4 cores with the clients: 9 guards in 3 zones, 3 cells, 6 gateways, 15 worker processes and a learner.

| Model | Workers | Contracts | Best-effort flood, for 17 s of every 25 |
|---|---|---|---|
| Batching simulator (`70b-4xh100`) | 9 × 16 slots | 3 token floors and 2 request floors, 1 s deadline; 4 have a rate of 20 tokens/s. Three exceed their floor in the flood | 280 requests/s against a declared 153 |
| Plain simulator | 3 processes × 172, so that cells divide them | 3 request floors, 400 ms deadline | 170 requests/s of 3 to 5 s each |
| The mock, behind `--backend` | 3 × 10 slots | 1 request floor, 600 ms, 25 tokens/s | 70 requests/s; bodies to 640 KB, outputs to 480 KB |

- **Clients.** 75% of the requests have no key, 63% are streams, and half use HTTP/2. Clients retry, hedge, replay after up to 2 minutes, look up, cancel, disconnect, reuse a key with another body, and try other tenants' IDs. They choose any gateway that passes `/readyz`, and in 2% of draws ignore it.
- **Faults,** about 130 in a history. First 90 s of concurrent kills, wipes, pauses, graceful restarts, resets, and full, one-way and partial partitions of leaders, gateways and workers, with tenant moves and all 11 learner faults.
  Then a zone is killed, paused and cut off; 6 of 9 workers fail; the majority fails; all guards are killed and one disk is emptied. Then a worker is lost for good, two are drained and stopped, and a gateway and a shard are removed.
  Then comes a rolling upgrade to a next-version build, with `upgrade finalize`. Last, the learner is slow, hung, paused, dead and random in turn, while one gateway is paused for 39 s.
- **Settings** are the defaults, except `--gomaxprocs 1`, `--result-retention 30s`, `--drain-delay 1s`, `--request-ids-in-memory 5000` and `--segment-bytes 1048576`. Even seeds use a shared result directory.
- **A run is void** if over 0.1% of its requests were sent over 50 ms late, one was 250 ms late, or the median second was under 15% idle.

| Promise | Compared |
|---|---|
| P1 | Each refusal or demotion with its window's assured count; each window with the send time; each `guard_unavailable` with the faults |
| P2 | The log, `status`, metrics and refusals with the capacity that follows from the injected faults alone; reservations with pro rata shares |
| P3 | Reservations with capacity, admissions with reservations, executions with slots. A failed worker must stop counting in 2 s |
| P4 | One outcome for each ticket, the same for each observer, in 5 s of a death; the end and every token of each response |
| P5 | Executions and tickets for each request. The mock's record is independent; the simulators' is the workers' execution log |
| P6 | Each ticket and refusal that a client saw with the export; that with an export from six killed guards' disks; `audit verify` and `audit replay` |
| P7, P10 | Times that clients measured from before their send. The log's `outside_share` excuses nothing |
| P8 | The time to a 202 in each learner fault with that in the healthy periods around it: 2 ms more at the median, twice as much at the p90, and no repeated stall |
| P9 | Other tenants' lookups and cancellations, equal keys, claimed classes, shared prefixes, the content's execution, and healthy workers' leases |
| Token floors | Each decision with a balance computed from the documented rule, within 1% of one window's floor (a whole one for 3 s after a move), and with `max_concurrency` |
| No preemption | Each conforming ticket |
| Bills, credits | Each bill with its execution and its clients; `usage` and `GET /v1/usage` with the sums. A billed completion is delivered or credited, not both |
| Figures | Each row of `report`, and each contract's last minute in `status`, with its clients' record |

**Not covered:** power loss and disk faults (the data was in a tmpfs after the first run), clock faults, restores, TLS to clients, proxies, S3, real model servers, the Responses and Messages APIs, embeddings, several choices, tenant limits,
contract changes, a rollback, the dashboard, `report --sla`, and metrics other than the shortfall. The load is about 650 attempts/s, so this says nothing about the peak.
Faults are so dense that about 90% of the minutes in `status` are marked incomplete, and for those only upper bounds are checked.

## Runs

| Seed | Commit | Tickets | Faults | Send lag p99.9, max (ms) | Idle | Verdict |
|---|---|---|---|---|---|---|
| 1 | `663c033e` | 152,939 | 125 | 84, 267 | 14% | **Void:** the cores were saturated, and the load was then lowered by 45%. 366 flags: the first finding, wrong rules, one late request of 837, and 22 answers after 1.1 s |
| 3 | `663c033e` | 86,550 | 129 | 32, 116 | 43% | **Failed:** the first finding, 7 answers after 1.1 s, and wrong rules |
| 4 | `4d6a9c42` | 85,100 | 134 | 36, 176 | 43% | **Failed:** the first finding, 3 answers after 1.1 s, and wrong rules |
| 5 | `4a8d9e52` | 86,747 | 126 | 36, 122 | 36% | **Failed:** the first and second findings, and a wrong rule |
| 6 | `f836137e` | 84,658 | 131 | 28, 87 | 38% | **Failed:** the first finding |
| 8 | `41c5662b` | 85,186 | 126 | 33, 118 | 35% | **Failed:** the first finding |
| 9 | `4f6d3d19` | 81,656 | 128 | 31, 121 | 40% | **Failed:** the first finding |
| 10 | `c82ca1af` | 78,527 | 117 | 19115, 20,646 | 38% | **Void:** the whole machine stalled for 19 s. 738 flags, none of P5, P6, bills or credits |
| 11 | `56cef7c4` | 88,115 | 130 | 34, 214 | 34% | **Failed:** a drained worker had not exited |
| 12 | `2db0c425` | 84,848 | 132 | 16, 102 | 39% | **Failed:** a wrong rule, on a large body's window |
| 13 | `186b38f0` | 87,986 | 128 | 33, 194 | 36% | Passed |
| 14 | `847b5ff9` | 86,876 | 128 | 25, 79 | 30% | Passed |
| 21 | `5384f606` | 94,827 | 129 | 32, 294 | 39% | **Void,** with 3 violations: one late request of 895, a row of `report`, a drained worker |
| 22 | `3f5fe195` | 84,293 | 133 | 42, 119 | 37% | **Failed:** two `guard_unavailable` after 1,104 ms, without a majority |
| 23 | `3f5fe195` | 88,325 | 129 | 50, 111 | 38% | **Void,** with no violation |
| 24 | `3f5fe195` | 82,317 | 125 | 52, 224 | 35% | **Void,** with 1 violation: a row of `report` |
| 25 | `3f5fe195` | 87,076 | 135 | 26, 65 | 36% | Passed |
| 26 | `3f5fe195` | 82,050 | 127 | 41, 158 | 32% | **Failed P1 and P4** in a partial partition: 239 `guard_unavailable`, and 15 answers over 2 s after their outcome |
| 27 | `3f5fe195` | 88,239 | 128 | 24, 65 | 34% | **Failed:** one `guard_unavailable` after 1,103 ms, without a majority |

Seeds 21 to 27 are the frozen code; the two commits differ in no product file. Up to four of them ran side by side, and several lag spikes fell in the same second in all, so those came from the machine.
One run of 44 s (seed 2, failed by a wrong rule), the defective builds below, and two runs of 50 s that reproduce the second finding (5 late before its fix, and 0 after), are the only other runs.

## What it found

| Finding | Cause | State |
|---|---|---|
| A stream whose first token reached its client in 14 ms was logged with 593 ms, and `report` counted it as late: 7 to 18 rows of each history | If the worker reported the outcome, the first token's time was computed back from the time of the log entry | Fixed in `eca4e9aa` |
| When a process of many workers failed, requests on healthy gateways waited up to 870 ms beside idle workers: 17 of a contract's 8,660 were late | A returned ticket went to the same address three times, so the leader took its gateway for cut off, and deferred all its tickets | Fixed in `50f9b303` |
| For up to 2 s after a partition of a gateway or worker heals, a few requests between them are late, although both pass `/readyz` | The ticket waits for their link or its trial; probably TCP's retransmission timer, which was not measured | Open. It stayed within each contract's 0.1% |
| **P1, P4.** The leader of a shard and of the control group was cut off from five other guards and four gateways, for 2.7 s. One of those gateways answered 239 requests with `guard_unavailable`, among them 2 new requests of contracts (seed 26) | That gateway had dialed only guards that were cut off from the leader | [Fixed](bugs/partial-partition-hides-another-cell.md) after the check, with a simulation test. The table's runs are from before the fix |
| A conforming request that is assigned to a worker up to 0.5 s after that was cut off can wait until the partition ends, 3 s in these runs | Not found. Its body may have been sent, which forbids moving it | Open. One such request is 0.11% of the smallest contract (seed 21) |
| Without a shared store, a drained worker had not exited after 45 s and after 70 s (seeds 11 and 21), with a retention of 30 s. Every result of its last minute had reached a client, at least in part | [The retention's minimum of 1 minute, and its restart](#the-drained-workers) | By design, and within the manual's 30 minutes. The worker's README now states the minimum |
| As an outage of the guards ends, `guard_unavailable` took up to 1.2 s instead of 1 s | The cores were busy or saturated, and the client's own timer lagged by 20 to 90 ms. Whether the gateway or the client was late is unproven | Open |
| Twice, as an outage of the guards ended, a complete row of `report` lacked requests that their clients measured as late (seeds 21 and 24, both void) | [Mostly the client's lag](#the-two-rows-of-report) | No wrong count was found. For three of four requests, the records cannot exclude one |

**The earlier unexplained bill,** of a keyless HTTP/2 request that a starved client had cancelled, has a likely cause, although its own record was not examined. Go's client writes `RST_STREAM` from another goroutine, after the cancelled call has returned.
A frame scanner on the client's sockets showed that write up to 196 ms after the cancellation. On saturated cores, content for 57 of 1,344 such requests still arrived, 10 times before the reset was written; otherwise for 7 to 13 of about 700, at most 7 ms after it.
Every billed HTTP/2 request whose client read nothing had such content on the wire, which the billing rules count as delivered.

### The two rows of `report`

The checker requires a miss for each response that ended over 100 ms after its deadline, here 400 ms. Seed 21 had one such request. Seed 24 had three; its row's two misses were other requests, streams with logged first tokens at 406 and 411 ms.
All four were unary and logged as on time, so the worker's report of a stream's first token plays no part. A gateway counts such a request as late if it finishes the response after the deadline, but does not record that time. Times are in ms from the arrival:

| Seed, ticket | Outcome logged | A client had output of that entry from that gateway | Client read the head | Client had parsed the body | Checker's end time |
|---|---|---|---|---|---|
| 21, `2-9210` | 370 | 407 | 407 | 407 | 580 |
| 24, `1-29781` | 328 | 435 | 435 | 435 | 575 |
| 24, `1-29805` | 370 | 398 | 660 | 660 | 660 |
| 24, `1-29908` | 369 | 424 | 510 | 648 | 648 |

- In the first two, 173 and 140 ms passed inside the client after it had parsed the whole body: the checker takes its end time after `Body.Close`. Without them, both are within its 100 ms.
- In the other two, the same gateway had delivered the ends of streams whose outcomes have the same log time, 262 and 86 ms before the client read the head.
- The client was stalled. Within 200 ms of those deadlines it sent requests up to 294 ms (seed 21) and 224 ms (seed 24) behind its schedule, which voided both runs. It read first tokens a median of 45 and 58 ms after their logged times, and up to 297 and 281 ms.

So the gateway of `1-29805` had the outcome before the deadline. For the others, the upper bound is 7 to 35 ms after it, which is less than that median lag: consistent with the rows, but no proof.
A gateway took its time before the wait for the socket write, which was [later shown to omit late requests](bugs/report-omits-the-wait-for-a-write.md). `TestCountsListALateResponseUnlessTheLogShowsItAsLate` covers a delay before it.

### The drained workers

Both logged that they were waiting for results, and both goroutine dumps show that wait. The checker's limits assumed a retention of 30 s. But an unfetched stream, and any result after a read, is kept for at least 1 minute, so that a gateway can finish reading it.
If a reader's connection closes before its acknowledgement, the retention begins again when it would have ended. `TestShortRetentionOfAStreamOrAReadResultLastsAMinute` shows 30 s for an unread response, 60 s for an unread stream, and 120 s after a lost acknowledgement.

- **Seed 11** waited 45 s, which is under the minimum. Its request records were not kept.
- **Seed 21** needs the restart. The probable result is `2-7878`: it was fetched 65 ms before its worker was cut off for about 7 s, and a gateway acknowledges only after its report of the delivery is committed. The worker would then have exited 97 s after SIGTERM, and was killed at 70 s. No log names the result, so this is inferred.

The minimum has no effect at the default of 10 minutes, and removing it would expire results during a transfer, so the product is unchanged.

## Planted violations

**In a record:** 47 edits, one at a time, and each was reported by the expected rule.

| Promise | Edits |
|---|---|
| P1 | A demotion, a `guard_unavailable`, a wrong window |
| P2 | No shortfall in the log; none in `status`; a false one in metrics; a reservation that is not pro rata |
| P3 | An admission too many; a reservation that does not shrink; capacity that falls 1 s later; a request too many on a server |
| P4 | No outcome; two; another one at the client; a cut stream; outcomes 3 s later |
| P5 | A second execution on the mock, and on a simulator; a second ticket |
| P6 | A lost admission; a lost refusal; a bill more in the replay |
| P7, P10 | 7 late first tokens; 60 streams of 19 tokens/s |
| P8 | 6 ms more for each admission; 100 ms more for one in 50 |
| P9 | A foreign lookup; an assured best-effort tenant; foreign content; a shared cache; a healthy worker that stops counting |
| Token floors, preemption | A demotion; charges about 2% too high, and too low; one preemption |
| Bills | A token more; a billed failure; a bill without output; free output; a token more in `GET /v1/usage` |
| Credits | One missing; one twice; one for a delivered result |
| Figures | More offered requests; a false missed floor; a hidden late request; an assured request more in `status` |

**In the product,** through a build overlay, in three runs of 47 s:

| Defect | Violations |
|---|---|
| The leader waits 5 ms for an absent learner | P8, in 4 and 5 of 6 learner faults |
| A request floor admits one too few | P1, 1,088 |
| A request ID's key changes every 2 s | P5, 370 double runs. It also crashed two guards |
| One prompt token more in each bill | Bills, 3,352 |
| Steps take three times as long | P10, 1,624; P7, 3 |
| A token balance gains 97% of its floor | 503 when alone. **None beside the slow steps,** because `max_concurrency` then refused first |

## Excused differences

Counts are of all seven runs on the frozen code. The checker lists each with its ticket, attempts and nearby faults; samples of the larger groups were read.

| Difference | Count | Why |
|---|---|---|
| P1: floor used by a request that got guard_unavailable (known issue) | 87 | The README's known issue, and decisions that came just after the 1 s timeout as an outage ended |
| P1: guard_unavailable from a failed gateway, or without a majority | 5,480 | The gateway was cut off or paused, or there was no majority. In three traced histories, the last was sent 650 ms after the guards were started again, and none came from a partial partition |
| P1: later window for HTTP/2 on a paused gateway | 225 | A documented limit |
| P1: later window in the refusal of a request that waited over 4 s on a paused gateway | 1,057 | No ticket resulted. The window in the header was later than that of the arrival |
| P1: later window for a body that exceeded a paused gateway's receive buffer | 2 | Its last byte arrived after the pause |
| P4: guard_unavailable after 1.1 to 1.3 s, while the cores were saturated | 16 | The guards were returning from an outage, and the cores were under 5% idle for 100 ms |
| P7: missed, but it was on a worker as that failed | 68 | Assigned before, or within 100 ms of, the failure |
| P7: missed, but its gateway failed | 422 | The request overlapped the fault, or came within 300 ms of the recovery |
| P7: missed, but no majority | 886 | Outside the promise |
| P7: missed, within the contract's 0.1% | 13 | Those traced followed a healed partition (the third finding), or were sent to a worker up to 0.5 s after it was cut off or paused |
| P7: missed, but capacity was below 1.25 times the floors | 6 | Outside the promise |
| P10: missed, but it was on a worker as that failed | 48 | The same |
| P10: missed, but its gateway failed | 256 | The request overlapped the fault, or came within 300 ms of the recovery |
| P10: missed, within the contract's 1% | 1 | Not traced |
| Billing: billed cancellation: HTTP/2 content reached the client's socket within 30 ms of its reset | 39 | Seen by the frame scanner |
| Billing: billed cancellation: the first output existed before, or within 30 ms of, the HTTP/1.1 client's close | 14 | From the execution record, since a closed socket shows no input |
| Billing: delivered output of a cancellation is unbilled after a failure | 1 | Documented, in the tenant's favour |
| Billing: execution's record was lost in its worker's kill | 13 | The log is flushed every 25 ms. The bill was still compared with the client's `usage`, if it got one |
| Credits: billed completion: HTTP/2 content reached the client's socket within 30 ms of its reset | 10 | Seen by the frame scanner |
| Credits: billed completion: the client left after a part of the output | 2,197 | Billed by the rules |
| Credits: delivered and credited: the gateway failed between its write and its report | 9 | Documented, in the tenant's favour |
| Credits: billed completion: the first output existed before, or within 30 ms of, the HTTP/1.1 client's close | 7 | From the execution record, since a closed socket shows no input |
| Figures: status: a minute that is marked incomplete includes adjacent windows | 15 | By at most four windows on each side. In the one traced case, the tenant had been moved |

Rules that were wrong at first, and were changed after a run had failed on them:

- The balance charged the prompt of a cancellation that was never assigned. The product charges only the estimate.
- A partition that keeps a majority of guards together cuts every worker off from it, so its shortfall is true.
- A keyed client stopped after a retry's 429, although the attempt that it had left was admitted later, and a hedge did not retry. Those clients were absent; they now return.
- A stream counted as late although its hedge was on time, and a credit as unexplained although its gateway died about 70 ms after the outcome.
- A drained worker got 45 s to exit, but may wait for `--result-retention` after an election; it now gets 70 s. That is still [too short](#the-drained-workers), and seed 21 exceeded it.
- Excuses were added for a paused gateway's windows, aborted large responses, answers within 1.3 s on saturated cores, one stall in a learner fault, `max_concurrency` reached during a wait, and adjacent windows in `status`. None was added after the freeze.

## After the partition's fix

Two more runs, on `d17cb865`, beside other load. Only the fix of a [long join](bugs/join-of-many-rows-stalls-worker.md) followed.

| Seed | Tickets | Faults | Lag p99.9, max | Verdict |
|---|---|---|---|---|
| 26 | 81,716 | 126 | 33, 121 ms | **Failed:** two `guard_unavailable` after 1,109 ms, without a majority, while the generator lagged by 61 ms. No missed floor |
| 31 | 88,929 | 130 | 30, 201 ms | Passed |

Together they checked 53,862 requests for P1, 58,795 for P7, 3,447 for P8, 25,406 for P10 and 22,593 for token floors, with no violation. No result was lost, run twice or billed wrongly.

## Earlier testers' reproductions

108 scripts ran on the frozen code, about 40 of them before the partition's fix. 104 passed, the six that need Ollama with `--allow-shared-cache`.

| The other four | Why |
|---|---|
| The downgrade to 0.2.0 | Withdrawn |
| A large chunked response | The long join above; it passes with that fix |
| A gateway that is cut off at its start | It now finds the guards that it saved. A copy that deletes those passes |
| A long partition of a gateway | Its relays no longer cut the gateway off, which dials the catalog's addresses. Not checked |
