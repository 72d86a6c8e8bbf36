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
