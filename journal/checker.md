# The checker

## Problem

It must judge 100M requests exactly, from three witnesses that arrive in different orders: clients (by completion), workers (by process) and the
audit export (by time). With two audit records and one execution, a request is about 230 bytes in memory, so 23 GB in all.

## Options

| Option | Memory for 100M requests (computed) | Decision |
|---|---|---|
| One table in memory | 23 GB and more | Not built: it does not fit an ordinary machine |
| A streaming join by time | Small | Not built: a late replay or a ticket that ends minutes later has no bounded distance from its request |
| Partitions on disk by request number, each sorted and judged alone | About 0.15 GB for each partition in progress, plus 24 bytes an assured request and 4 a completed one | Built |

Only counts by window and the latency samples cross partitions. The samples are kept whole, because the token bucket needs each contract's requests
in order; exact percentiles then cost nothing more.

On 10M synthetic requests, on a shared 32-vCPU machine, one run each: partitions of 1M attempts took 19.0 s and 6.0 GB at the peak; partitions of
262,144 took 15.5 s and 2.1 GB, with the same CPU time (111 to 114 s). The smaller size is kept. 100M requests were not run; by extrapolation they take
under 3 minutes and under 10 GB.

## Ten minutes at 180,000 requests/s

108M requests needed about 80 GB: 7.5 of attempts, 40 of execution logs, 10 of audit export and 25 of partitions. The test machines had 32 GiB of disk, and one pair of them
carried 37 MB/s. Measured on runs of 2M to 12M requests:

| Change | Bytes a request | |
|---|---|---|
| Attempts compressed by `zstd` before the copy | 68 to 32 | Two hashed IDs, 16 bytes, do not compress |
| Execution logs likewise | 370 to 37 | The worker's format is unchanged |
| Partitions as transposed, compressed blocks of 256 records | 230 to about 70 | A seventh of the checker's CPU time |
| The export in ranges of time, made on several machines | 95, unchanged | One stream compressed only 200,000 requests/s, and the log crossed the network four times |

The checker costs about 17 µs a request on 8 cores, with a flat profile that is half JSON parsing. A check split over machines by tenant was not needed:
108.6M requests took 235 s on one machine, with 7.5 GB of attempts and executions, 11.2 GB of export and 9.1 GB of partitions (84 bytes a request).

Every machine with a node to kill had to run generators too, and each asked for the status before every leader fault. `--fault-parts` ends both. Scraping 2,067 processes
at one instant would have disturbed the run, so the scrapes are 0.5 ms apart.

## Checking cost more than the run

After a 2-minute run of 20M requests on 456 cores, the coordinator needed 4 to 5 minutes while all machines waited. It fetched the log four times (usage, export, replay and
the replay's own usage), compressed and decompressed the export, and parsed every record alone. The guess above, that a split over machines was not needed, was wrong.

Measured on a recorded run of 9.1M requests in 3 shards, with faults and violations; 8 threads on a shared 32-vCPU machine, one run each. The last commit with the old design is the parent of 3cd52d4.

| Design | Seconds | CPU-seconds | On the coordinator |
|---|---|---|---|
| Before: collect and check | 53 | 196 | Everything; about 260 bytes a request on disk |
| Before: the check alone | 35 to 37 | 135 to 143 | |
| Partitions by range of request number, sorted columns, radix sort | 24 to 32 | 110 to 117 | |
| And compact JSON lines split without `gjson` | 18 | 79 | |
| **And each machine packs its own records** | 4.6 on the slowest guard, then 2.8 | 13 on the coordinator | 54 bytes a request |
| The same packs repeated 12 times, 109M requests | 31 | 166 | 5.6 GB on disk, 5.2 GB of memory |

- A partition was a hash of the request number, modulo a count that depended on all attempts. A range of 65,536 numbers needs no agreement between machines. It is also a short
  span of time, so its columns are small differences, and it sorts in two passes.
- A guard's machine exports ranges of time of its own shards from its own disk, into the parser. One guard replays instead. Usage is summed over the same slices.
- Not built: copying the sealed logs to the coordinator and reading them there. It needs no guard after the copy, but about 19 of the 21 GB of disk and 8 times the coordinator's CPU time (computed).
- Not built: an exchange of partitions between all machines. It would save at most those 31 s, and the check could not be repeated from one directory.

The old checker's report was not repeatable: it broke ties between send times by the order in which partitions ended (488,572 and 488,573 late requests in two checks of one run), and sampled the send
lag likewise. With ties broken by value and every lag kept in both, old and new reports are equal except in which three examples they quote. Reports from packs and from the original files are identical.

A 15 s scenario on 10 network namespaces took 30 s, and now takes 23: downloads wait at the server instead of polling, each machine checks its own nodes' readiness, and the load starts after 3 s, not 8.

With two of three guards killed for good, packing from the disks alone gave 13 false lost decisions: a disk does not know its last commits. The report now says so, as a reason for a void run.

## Judgements

- **Capacity and majority come from the injected faults.** Taking them from the audit log's `capacity` records was the obvious way, and would let a
  cluster that declares a false shortfall excuse its own missed floors.
- **The window comes from `Floorguard-Window`, bounded by the client's clock.** The client's send time alone puts a request sent at 0.9999 s in the
  wrong window, and an exact count then fails on a correct cluster.
- **Conformity comes from the client's own token bucket,** not from the audit log's `conforming`, for the same reason as the first. That alone was wrong for bursts: with a whole floor sent in 1 ms over two gateways, the
  guard's bucket picked up to 4 of 308 other requests than the client's, and those were late. Now the client's bucket fixes the count and the log the choice.
- **P7 counts from the actual send, the tables from the scheduled one.** The promise starts at the gateway. A generator that is descheduled for
  0.5% of its sends would not void the run, yet would fail 99.9%.
- **P8 cannot be exact from outside.** The learner's share of one request's latency is invisible, so the checker compares distributions.

## False alarms on the real cluster

| Report | Cause | Fix |
|---|---|---|
| 1,390 silent tickets | A starved generator reached the end of its drain time while still sending | The drain time counts from the last send |
| A dead worker counted | A restarted worker held a lease before its `/readyz` was seen | An outage is certain only until its reversal begins |
| 429 for an in-floor request in a shortfall | Refusals were counted once a request, but a retry of a refusal is a new offer | Every refusal counts |
| 9 late requests | Their lookup went to a paused gateway | Left out, if the logged outcome was on time |
| 2 late requests | They waited 3 s for a paused worker and then ran elsewhere | `unassign` records name the failing machine |
| 491 `unlogged_run` in a flood | The generator closed timed-out connections, and the kernel kept retransmitting their requests. They ran after the audit export | It resets them |
| `quiet_stream` for an evicted stream | The stream did end with an error frame, `guard_unavailable`. But the alarm hid a real bug: the gateway advised a retry, and cancelled and billed the ticket | The ticket keeps running. The rule now reports that frame if the gateway cancelled the ticket |
