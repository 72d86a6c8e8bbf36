# Overload, pauses and floods at the gateway

All figures are measured. "Busy host" is 2 or 4 vCPUs of a 32-vCPU guest under other load, where runs differ widely; "quiet host" is an idle one.

## A gateway that resumes

The black-box check found late requests for 1.3 s after a 7 s pause, on other gateways too. The audit log showed the cause: the backlog was
stamped with the time of its read. Within 0.2 s it used the window's floors and every contract's token bucket, and its requests ran first, through the
busiest gateway. Fresh requests on other gateways were refused or waited behind them.

| Option | Result |
|---|---|
| Answer old requests with `guard_unavailable` | Not built: their retries are the same burst, on healthy gateways |
| `SO_TIMESTAMP` | Not built: it uses the wall clock, which may step |
| `TCP_INFO`'s time since the last data, only when the event loop is over 15 ms behind or the connection is new | Chosen. 3% of a saturated gateway's CPU |

The backlog now counts in its own windows, and a request that arrives after its deadline is scheduled as borrowed. In `gateway-resumes` these
two changes together took the share on time from 99.80% (fail) to 100%, and the added p99.9 from 1,273 to 144 ms.

- A leader decides nothing older than 5 s, so older requests are stamped 4 s back. They compete for that window's floor, and most get 429.
- Demoting every late job, also after a rejection, failed a scheduler test by one request. Only new jobs are demoted.
- On separate machines, fresh requests also waited up to 520 ms in the accept queue, behind 6,000 old connections. Those now start at 2,000 a second
  for each core, after fresh ones. The check then had no late request after the pause with 1 shard. With 6 shards it had 27, nearly all delayed in its own client.
- The check's client cannot reproduce this on 4 shared cores: after the pause it needed 1 to 3 s to connect to healthy gateways.

## `guard_unavailable` after the timeout

The timer started at the read and fired on the first tick after 1 s, so the median answer was already late: 1,007 ms in a packet capture at the gateway. It now runs
from the socket arrival and fires at 95%: p50 957 ms, p99 963 ms. The answers of up to 1.46 s were the check's own garbage collection.

## Saturation

Nothing shed before a fixed count was reached: 8,192 undecided attempts in a gateway, or 32,768 items at the leader. The scheduler sheds
only when slots are short. Three causes made that a collapse.

1. Guard frames waited behind every client socket. At 16,000 requests/s on 2 cores the catalog became 1 s old, and in-floor requests got
   `guard_unavailable`. Guards and workers are now read in every round, and clients 64 at a time.
2. No limit followed the delay. It now does, in the gateway, which sees the sum of all queues; the leader keeps its backlog limit.
3. A backlog makes open-loop clients connect, and each connection had a goroutine. Thousands of them ran ahead of the event loop.

`saturated-machine`, busy host, cluster on 2 cores; one run a row unless a range is given:

| Build | Generator | Missed floors | On time | Admitted/s |
|---|---|---|---|---|
| Before | Same cores | 6 | 38% | 13,700 |
| Delay limit alone | Same cores | 7 to 15 | 44% | 8,300 |
| Plus reading peers first | Same cores | 0 | 46% | 6,900 |
| Before | Other cores | 0, out of descriptors | 84% | 15,900 |
| Limit and peers first | Other cores | 0 | 97% | 12,600 |
| Plus the present signal and no goroutines | Other cores | 0 | 99.4% | 14,300 |
| Plus the socket wait counted three times | Other cores | 0 | 99.3 to 99.7% | 15,000 to 15,300 |

With the generator at nice -10 on the same 2 busy cores, floors were still missed in all three runs, of intermediate builds: refusing 12,000 requests/s took more CPU than was left.

### The signal

| Signal | Result |
|---|---|
| Mean delay over the least one, target 30 ms | **Wrong.** On 82 machines at 180,000/s it shed 10 to 30% with the leader 55% busy. The mean doubles with load and has 100 ms jitters, without a queue |
| Socket wait, plus the fastest decision of 50 ms over the baseline | Chosen. 0.5% shed there, in seconds with a fault |
| The same with a baseline that always expires | Under a lasting overload it absorbed the queue: the added p50 rose from 86 to 135 ms within a minute. It now stays while the limit refuses and helps: 84 to 87 ms |
| Steps of 8 ms at the leader | One pair of runs: 14,800 admitted instead of 9,400, and 98% on time instead of 95%. Not built: it needs a signal at the leader, and did not save the floors at nice -10 |

What remains late comes at the start of each disturbance: the machine runs at 100% until a queue shows, and the kernel can then starve one gateway for 100 ms and more.
Keeping idle CPU would fix that, and would shed on every machine that is merely full.

### A slow network

The gateways' packets to the guards shared 5 Mbit/s (`tc` with `htb`, in a network namespace), at 10,500 requests/s with floors of 1,500.

| | Missed floors | On time | Completed/s | After the load fell to 2,400/s |
|---|---|---|---|---|
| Before | 32 | 0% | 1,400 | Nothing completed for the last 4 s |
| After | 0 | 100% | 7,100 | Added p50 8 ms |

## The connection limit

Eviction closed open streams without an event, and reset requests that were not yet read: 46,647 resets at 400,000 attempts/s. Ending the streams with an error was
not enough: `connection-limit` missed 8 floors, and 3,440 streams ended without an outcome. Best-effort requests are now refused before they fill the connections, and
it passes. Whether eviction reset the 11 streams at the peak on separate machines is not known.

Closing an idle connection still races with its client's next request. A generator that lags by seconds loses that race, and the checker counts a missed floor.

## Floods

- With 1 MB bodies, a collection ran every 16 MB and scanned each connection's stack: 28% of the gateway's time. Without a goroutine for a waiting connection, and with one
  allocation for the TLS records, that phase fell from 181 to 132 µs a request.
- Two thirds of a refusal's cost is its read and its write, and the rest is flat. A request after an error no longer moves to a goroutine.
  Skipping validation would save 5%, and answer an invalid request with 429.
- At 300,000 attempts/s, 16 gateways with 32 threads each had 82 to 97% on time. With 1 or 2 threads each they had 100%.
- One generator needs 180 to 520 ms for 3,000 connections, nearly all in the kernel, so `flood-connections` was void at a `max_lag` of 250 ms in 2 of 4 quiet runs and in every busy one.
  Its flood uses two generators again.

## Every run of the large scenarios on the quiet host

"Withheld" is the time for which the guest's vCPUs waited for the host's, in seconds.

| Commit | Load | Withheld | Result |
|---|---|---|---|
| `4ec1461` | `flood-large`, 32 threads a gateway | 9 | Void; no missed floor; 95% and 86% on time |
| `4ec1461` | The same at 465,000/s | 1 | Void; no missed floor; 83% and 95% |
| `6f717fc` | `flood-large` with 32, 2 and 1 threads | 4 to 6 | Void; pass; pass |
| `6f717fc` | 410,000/s | 9 | 331 missed floors, 46,647 resets |
| `891a176` | `flood-large`; 350,000/s | 100; 112 | 254 and 137 missed floors |
| `15517bf` | `flood-large` | 7; 61; 57 | Pass; void; 152 missed floors |
| `4ec1461` | `corvane` at twice its rate for 6 s | 0 | 17 missed floors; 100% on time from 4 s after the overload |
| `891a176` | The same | 203 | 174 missed floors; P4 failed, with 102 streams that ended in `guard_unavailable`; no recovery within 8 s |
| `15517bf` | The same | 31 | 174 missed floors; P4 held; no recovery within 8 s |

In each run with missed floors the generators were seconds behind, and so kept offering more than the scenario's rate. In all but the first of `corvane` thousands of
connections were reset, probably in the race above. The untried remedy is to close a busy tenant's connections with `Connection: close` on a refusal, well before the limit.

`saturated-machine` on 2 quiet cores missed no floor in any of 11 runs, and failed P7 in all, with 80 to 99.3% on time. The release had 63% and 86%, and ran out of
descriptors. On 3 cores it passed in 2 of 3 runs.
