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

**Reservations across shards.** Rounding each pro rata share down is monotonic in capacity, but leaves up to one request
per contract unreserved, so reserved plus shortfall would not equal the floors. The largest remainder method is exact but
not monotonic: losing capacity can raise one reservation. Contract changes need "an increase waits for the offsetting
decrease" anyway, so the same holds cover both. The holds are in the catalog, not in the leader's memory: otherwise a new
control leader would have to delay every increase by a whole lease while any shard is down.

**Leases across elections.** Logging each heartbeat is 100,000 records/s at 20,000 workers. Keeping them in the leader's
memory restarts every lease at each election, so frequent elections keep a dead worker alive. The log instead holds
renewal rounds as exceptions (who was not heard), against a lease clock that each entry advances by at most 200 ms.
