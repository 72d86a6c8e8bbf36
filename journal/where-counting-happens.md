# Where the counting happens

**Problem.** A floor must be exact over 64 gateways, with floors smaller than the gateway count and traffic that sits on
two or three of them.

| Option | Why not |
|---|---|
| An even split of each floor | A floor of 20 over 64 gateways gives each gateway less than one request. Uneven traffic is refused below its floor. |
| Gateways share counts every 50 ms | 50 ms at 180,000 requests/s is 9,000 requests that nobody has counted yet (arithmetic). |
| Gateways lease shares | A crashed gateway strands its share until the lease ends, which is a missed floor. |
| **Count in the shard's log** | Chosen. |

At-most-once and the audit promise already force one replicated write before each ticket. The count is one map lookup
inside that write, so exactness adds no round trip.

A gateway may refuse by itself only what the guard has said cannot be in-floor: a refusal carries `ShedFor`, and for a
tenant with a contract also the window and plan version in which the floor is full.

**The strongest rival, simulated.** `go run ./experiments/leasedshares` is a model in virtual time, not a cluster: 64
gateways, 40 contracts offered about their floors in bursts, the largest on three gateways, 0.5% duplicates, 1 ms one way,
a 2 ms commit and a batch every 2 ms. The rival leases 90% of each floor 50 ms before the window, by the previous window's
demand. A request without a token goes to the shard, which serves it from the rest or recalls every share. A duplicate's
token is refunded. Every request still passes the log before its ticket, for P5 and P6. In the crash runs, the largest
tenant's busiest gateway stops 300 ms into a window and its clients move. The fenced variant takes a silent holder's tokens
back after 20 ms. 176,000 requests/s for 20 s:

| Crash | Design | Missed tenant-seconds (requests) | Ticket latency p50 / p99 / p99.9 / max, ms | Packets/s | Lease messages/s |
|---|---|---|---|---|---|
| No | Central count | 0 | 5 / 6 / 6 / 6 | 52,392 | 0 |
| No | Leased shares, fenced or not | 0 | 5 / 6 / 8 / 10 | 52,854 | 4,806 |
| Yes | Central count | 0 | 5 / 6 / 6 / 6 | 51,908 | 0 |
| Yes | Leased shares | 32 (13,919) | 5 / 6 / 8 / 11 | 52,369 | 4,770 |
| Yes | Leased, fenced | 0 | 5 / 6 / 9 / 22 | 52,369 | 4,770 |

At 22,000 requests/s the unfenced leases miss 13 tenant-seconds, and leases cost 8% more packets. The model's CPU time
(0.8 to 1.7 µs a request) did not separate the designs on a shared machine. The most that leases could save is the count
itself, `GetStanding`, under 3% of the leader's deciding goroutine in a profile. The guess that leases cannot be exact was
wrong: fencing makes them exact, but only because the log counts every spend, which is the central design plus recalls.
The central count stays.

**Reservations across shards.** Rounding each pro rata share down is monotonic in capacity, but leaves up to one request
per contract unreserved, so reserved plus shortfall would not equal the floors. The largest remainder method is exact but
not monotonic: losing capacity can raise one reservation. Contract changes need "an increase waits for the offsetting
decrease" anyway, so the same holds cover both. The holds are in the catalog, not in the leader's memory: otherwise a new
control leader would have to delay every increase by a whole lease while any shard is down.

**Leases across elections.** Logging each heartbeat is 100,000 records/s at 20,000 workers. Keeping them in the leader's
memory restarts every lease at each election, so frequent elections keep a dead worker alive. The log instead holds
renewal rounds as exceptions (who was not heard), against a lease clock that each entry advances by at most 200 ms.
