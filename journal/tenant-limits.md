# Tenants' limits

## Problem

One key without a contract ran 280,563 requests in 30 s. A limit must hold over all gateways and through a failover, and must never refuse an in-floor request.

## Options

| Option | Verdict |
|---|---|
| Counters in the gateways | Exact only with one gateway |
| The token floors' balance | It needs each rate in the plans, which every change of a reservation logs whole. That suits 5,000 contracts, and not every tenant. A bucket also admits twice the limit in its first minute |
| Calendar minutes | One counter, but twice the limit around each boundary, at which all tenants would retry together |
| **Counts in the ledger, limits in the catalog** | Chosen. A sliding sum needs no rate, so the log gains only a flag. The leader compares; the ledger voids the refusal of an in-floor request, whatever its cause |

Only the last was built. A meter exists only while its tenant has open tickets or counts of the last minute.

- **Floors are set aside from `requests_per_second`.** Otherwise a tenant could use the whole limit on one pool, and then its floor on another.
- **Open tickets' estimates are apart from billed tokens.** If the bills alone reach the limit, the time of its end is certain. If not, any outcome may end it, and a hint of 60 s would be false.
- **A request's own size is not compared.** Small requests would starve a large one, and a gateway could not apply one refusal to the others.

## Refusals at the gateway

After a refusal with a certain end, the gateway refuses by itself until then, for at most 1 s at a time. For concurrency, shedding for a fixed 100 ms would refuse a tenant that is back within its limit.
So attempts are rationed instead: 100 a second at each gateway, plus one for each admission and each ended ticket.

`floorguard dev` with 3 gateways, 12,000 requests in 4 s:

| Limit | Admitted | Logged refusals |
|---|---|---|
| 50 requests/s | 50 in each full window | 38 |
| The same, with keys | 50 in each window | 24 |
| 60 requests/s over a floor of 40 | 40 assured and 20 best-effort in each window | 59 |
| 5,000 tokens a minute | 5,015 tokens | 170 |
| 8 at once | 759, with at most 8 open | 2,004 |

At 400 requests/s through a kill of the leader, every window had exactly 50 or 60, and the tenant without tokens got none. The Go SDK, with one retry, completed 8 of 8 requests under a limit of 1 a second.

A request with a key may be a retry, so it still costs the leader a lookup, within the gateway's credit. The three guards used 753 ms of CPU a second for that flood, 195 without keys, and 443 for 50 admitted requests a second.

## What the simulation found

- At up to four times the floors, a retry with under half of its decision timeout left was shed unchecked behind any backlog of lookups: 7 of 100 seeds, and 3 without limits. The lookup quota now shrinks with the time left, and uses the lower of the two round trips.
- The first check of suspension measured from the gateway's stamp. One seed failed with a stamp 0.55 s ahead of cluster time, although the decision came 0.66 s after the suspension. The check now takes the earlier of the stamp and the entry's time.

## Cost

Three alternating runs, on 2 cores with under 0.1% steal:

| | Before | After, no limits | After, all tenants limited |
|---|---|---|---|
| `BenchmarkStages`, deciding, ns a request | 2,662, 2,991, 2,685 | 2,274, 2,424, 2,970 | 2,685, 3,054, 3,222 |
| Applying | 1,059, 1,183, 1,083 | 927, 950, 1,238 | 1,129, 1,297, 1,366 |
| Log bytes a request | 48.92 | 48.92 | 49.92 |
| Gateway CPU at 4,000 requests/s, µs a request | 53.7, 48.4, 51.5 | 55.3, 54.6, 50.6 | |

A snapshot copies the meters: 1.9 to 3.6 ms for 10,000 active limited tenants. The trusted rules gained 3 lines.
A move restarts a tenant's counts, and tickets that were open before a limit was set do not count.
