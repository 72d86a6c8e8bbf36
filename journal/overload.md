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
connections were reset, probably in the race above.

`saturated-machine` on 2 quiet cores missed no floor in any of 11 runs, and failed P7 in all, with 80 to 99.3% on time. The release had 63% and 86%, and ran out of
descriptors. On 3 cores it passed in 2 of 3 runs.

## A flood past the gateway's refusal rate

A gateway core refuses about 30,000 attempts/s, and no design reads an unbounded flood. So the question is who waits. Local figures are from 4 vCPUs of a busy host, one run each.

| Option | Result |
|---|---|
| Delay refusals, or stop reading a flood's connections | Not built. An open-loop HTTP/1.1 client then opens more connections, and each costs more than a refusal |
| Reset a flooding address's connections at accept | Not built: still linear in the flood, and not an explicit refusal |
| A socket filter that drops its SYN packets | Not built: an address that was misjudged, such as a proxy's, could not connect at all |
| A second listener for heavy addresses, chosen by `SO_ATTACH_REUSEPORT_CBPF` | Chosen. The kernel drops the excess, and a misjudged address only shares a queue with the flood |

One gateway, floors of 2,000, and 40,000 to 50,000 attempts/s from two other addresses:

| Build | Missed floors | On time |
|---|---|---|
| Before (80,000 attempts/s and half the connections) | The run had not ended after 95 s: 12 s of load | |
| Second queue; `Connection: close` above ¾ of the limit; heavy from a quarter of the free connections | 0 | 99.0 to 99.3% |
| Plus a low read priority from 256 connections, and shedding by the wait in the socket | 0 | 100% in 3 runs |

All late requests of the second row came in the flood's first 200 ms, before their admission. In `flood-past-gateway.yaml` the release had 99.1% on time and 469 resets, and its light
tenants completed 68%. They completed 95% with the above, since the flood's waits lowered the lane's limit to 8, and 99.6% and 100% once each wait counted only up to the target and only heavy addresses got `Connection: close`.

### Shared connections

30,000 attempts/s for 5 s from two addresses that also carry the floors, to a gateway that served about half of that. 16% were on time in every row.

| Build | Resets | Missed floors | Added p99 |
|---|---|---|---|
| Evicting for a heavy address only what is 5 s old | 1,886 | 9 | 16 s |
| Plus `TCP_DEFER_ACCEPT`, and no eviction before the first byte | 0 | 0 | 20 s |
| Plus no pacing of stale connections above the soft limit | 0 | 0 | 15 s |
| The same without `TCP_DEFER_ACCEPT` | 962 | 6 | 14 s |
| With it, and `somaxconn` 65535 | 0 | 0 | 5.7 s |

After the accept queue overflows, a handshake completes long before the client retransmits its request. Such a connection looked idle, held a slot and was evicted.
An earlier build missed 87 floors in a similar run whose clients timed out after 5 s; nothing since then prevents that.

**Wrong guess:** that 20 ms without a close means that no temporary connection is left. They sit together in one FIFO queue, so their closes come in bursts.

### Replacing `TCP_DEFER_ACCEPT`

With that option, Linux dropped a request that followed a keepalive ([independent-check.md](independent-check.md)). a5ddbbb still has it.

**Wrong guess:** that the resets without it, above, were evictions. They follow the kernel's `SyncookiesFailed` counter: 1,191 and 1,195 in one run. An overflow of the accept queue drops a handshake's
last ACK, so the client is connected and the server is not. The client's retransmitted request then fails as a SYN cookie, presumably because a crowded SYN queue has expired the handshake. The option only reduced that.

| Option | Result |
|---|---|
| Defer only during an overflow | Not built: the defect would remain in every flood |
| A socket filter that drops SYN packets before the overflow | Not built: on Linux 7.3, attaching one to a TCP socket fails without privileges |
| `IP_MINTTL` on the heavy listener | Not built: accepted sockets inherit it |
| Above half of the queue, steer heavy addresses to a third listener with `IP_MINTTL` 255 | Chosen. The excess clients wait in `connect` |

`flood-past-gateway.yaml` cannot show this gain, because its floors have their own address. The next table has its cluster without faults, with the floors on the flood's two addresses,
42,000 attempts/s for 5 s and a client timeout of 60 s. Busy host, 4 or 5 cores; P7 failed in every run.

| Build | Resets | Missed floors | Overflows, thousands | Added p99, s |
|---|---|---|---|---|
| Neither | 1,191, 242, 216, 310 | 6, 5, 3, 3 | 191 to 260 | 18, 13, 13, 15 |
| Deferral of 30 s | 0, 0, 0 | 0, 0, 0 | 188 to 240 | 17, 15, 17 |
| Deferral of 7 s | 1,797, 0, 0, 0 | 5, 0, 0, 0 | 156 to 295 | 33, 29, 14, 16 |
| Third listener | 0, 0, 0, 0 | 0, 0, 0, 0 | 0 to 1 | 12, 36, 13, 19 |

No run of `flood-past-gateway.yaml` itself missed a floor. Its shares on time:

| Conditions | Deferral of 7 s | Third listener |
|---|---|---|
| Side by side on 5 cores each, load average about 50. The three failures had the same 5 cores | 100, 99.89 (fail), 100% | 97.99 (fail), 100, 99.83% (fail) |
| Alternated on 6 cores, load average 14 to 30. The gateway refused the whole flood in five of the runs | 100% in 3 runs | 100% in 3 runs |
| Alternated, with a flood of 80,000/s | 100% in 3 runs; added p99 53 to 80 ms | 100% in 3 runs; 61 to 65 ms |

At 80,000/s, 9% fewer of the flood's attempts got their 429 within the client's timeout of 1 s.

### Late requests on 2 cores

In `saturated-machine` the late requests were one gateway's at a time, with 180 to 270 ms before admission. A gateway that reads too slowly has few undecided attempts, so the lane's limit had to
fall for hundreds of milliseconds before it refused anything. Best-effort requests that waited longer than the target are now shed at once.

| Cluster on 2 cores, generator on 2 others | On time |
|---|---|
| Busy host, 12 s: before; shedding by the wait; that with 256 sockets a round | 99.63, 98.94, 99.99%; 99.99, 100%; 99.53, 99.85% |
| Quiet host, 16,000/s: `598cc12`; `693f61c` | 97.35, 99.91, 100%; 98.00, 99.95, 99.98% |
| Quiet host, 25,000/s: the same | 96.58, 98.76, 98.26%; 94.68, 99.17, 99.77% |
| Quiet host, 16,000/s, generator on the cluster's cores: the same | 93.2, 90.6, 98.6%; 98.3, 88.1, 96.9% |

The gain is small, and none is visible when the generator shares the cores.

### A stalled gateway

With generators at nice -10 and gateways at 10, `corvane` at twice its rate missed floors with hardly a reset, but with `guard_unavailable` and `gateway_lost`. A gateway that is descheduled after
reading a request expired it on its next tick, possibly before sending it. An attempt now also needs a quarter of the timeout in uptime. The later run had no nice value, so this change's own gain was not measured.

### A paused gateway

`gateway-resumes` passed with 6 shards. At four times its rate it had 98.7% on time, as did the release (98.6%). No request that the guard called conforming waited on another gateway.
The pause overflowed the accept queue, and the retransmitted requests arrived after it as new ones. With `somaxconn` 65535 it passed, at 99.95%.

### Runs on the quiet host

| Commit | Load | Withheld | Missed floors | On time in the flood |
|---|---|---|---|---|
| `20ef2d6`, generators at nice -10 | `flood-large`; at 420,000/s | 47; 4 | 60; 27, with 1,572; 850 resets | 47%; 40% |
| | `corvane` at twice its rate, two runs | 1; 2 | 126; 140 | 82%; 85% |
| | Own addresses on shared cores, 420,000/s; 600,000/s | 10; 6 | 0; 0 | 92%; 90% |
| `64156ec` | `flood-large` twice; at 360,000/s | 37; 175; 22 | 0 in all, and no reset | 90%; 51%; 99.8% |
| | `corvane` at twice its rate | 6 | 0 | 88% |
| | Own addresses and cores, 300,000/s; 480,000/s | 10; 1 | 0; 0 | 100%; 99.77% |

Only the run at 300,000/s with its own cores was valid. Why 0.2% were late at 480,000/s is not known. docs/performance.md has the runs of `693f61c`.

## `flood-bodies` at 9841f01

On 4 otherwise idle cores, three runs gave void, pass and fail (P7, 6 of 13,567 late), in that order. The cluster and its generators used 3.3 of those cores in the
failed run. Three earlier runs on a busy machine were void with 1 to 7% late, as was a control run of 598cc12. On 8 cores, alternated three times, both
commits passed each time, with an added p99 during the flood of 99 to 146 ms (9841f01) and 72 to 137 ms (598cc12). The guards use about 2 cores at 900 requests/s
in both commits, because their cost is for each step.
