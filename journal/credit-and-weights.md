# One credit for overload, and weights for load balancers

Figures are measured. `overload.md` has the earlier controller, which `lane.go` and `window.go` held until the parent of `7194ed7`.

## The controller

Two feedback loops, `ShedFor` and a count of delayed requests guarded one queue, with 15 named constants and 11 literals. The credit has 11 and 2.

| Option | Result |
|---|---|
| The leader computes the whole credit | Not built. It cannot see a slow link or a saturated gateway, and a new leader knows no rate |
| Refuse while the oldest attempt is late | Not built. At five times the capacity, the queue reaches five times the target before the test fires |
| Refuse what exceeds the credit | Not built. A burst on an idle gateway, and every election, would refuse requests |
| The leader grants 8 to 64, acknowledgements earn the rest, and the excess waits in the gateway | Chosen |

Against a simulated leader (`overload_test.go`), with a target of 37.5 ms:

| Step | Result |
|---|---|
| A horizon of 1.5 targets; of 1; of 1 without the time between replies | In-floor delay at a bottleneck: 98; 86; under 80 ms |
| A fixed horizon. **Wrong guess:** that a commit slower than the target is rare enough | An idle leader's gateway shed 8% of 12,000 requests/s at 40 ms, and 86% at 80 ms |
| Twice the shortest round trip, which rises only while nothing waits | None shed. But 20% of 2,000/s still were, a minute after commits had slowed under load |
| Raise that estimate whenever a gateway is down to its grant | Not built. Gateways that share a queue would raise each other's without bound |
| A trial of 1.25 round trips every 4 s, on all gateways at once | None shed 8 s after commits slow to 40 to 150 ms, and the bottleneck's delay stays under 80 ms |

The trial is tested on one gateway only. On a third of Corvane on separate machines, one run each, at `8b6b832` and before it:

| Load | Before | After |
|---|---|---|
| 209,000 attempts/s: on time, longest stall, admitted/s | 99.840%, 1,175 ms, 94,800 | 99.895%, 468 ms, 91,900 |
| 60,000/s: on time, steal on the busiest gateway | 100%, 10% | 92.6%, 37% |

The last run is the congestion of a starved gateway with 14,000 retransmissions. Nearly all of that gateway's load is in-floor, so no shedding helps: its clients must multiplex or move.

Without heavy addresses, `flood-past-gateway.yaml` at 60,000 attempts/s missed 16 floors and had 96.4% on time, against none and 100%. They stay.

## Retries on a saturated gateway

Looking up every key makes a flood's refusals wait, and any limit on lookups sheds some retries. The only harm that a later retry cannot repair is to a queued ticket without a gateway,
which fails after 3 s. Those are few, so the leader sends their keys to every gateway, and lookups are limited to 64. A request that waited in its socket is now looked up too.

Shedding a keyed request that had waited for credit until its timeout failed 4 of 1,000 simulation seeds, because it was a retry. It gets `guard_unavailable`.

## Bodies

A worker's receipt is too early to release a body, because it may still reject the job. Its start is not. A stream's first event says so already, and a unary request from 16 KiB gets one empty chunk.
Two floors of bodies can still wait for their starts, so `apply` counts those.

## Weights

| Option | Result |
|---|---|
| Fail `/readyz` above a delay | Not built: a uniform overload would take out every gateway |
| Each gateway compares itself with the leader's median | Not built: the median lags, so all are slower than it when an overload begins. The leader compares one sample instead |
| Fail `/readyz` by the weight, by default | Not built: a balancer with only the two busiest gateways would lose both |
| The mean delay of 0.5 s | At 50% starvation the weight moved between 4 and 78. The delay now falls over 2 s |
| HAProxy's `leastconn` | It ignores the weight of an idle server. `random(2)` does not |
| ORCA headers | Not built: no balancer that reads them was at hand for a test |

`scenarios/balancer/starved-gateway.yaml` with `leastconn`, one run each. The gateway is stopped for 30%, 50% and 70% of the time.

| | Added p99, ms | Late |
|---|---|---|
| Without the agent check | 52, 99, 147 | 19 |
| With it | 30, 21, 24 | 0 |

Through HAProxy, one gateway thread kept P1 and P7 at 51,000 attempts/s, for 14 µs each, with an added p99 of 29 ms.

Those figures are with `http-reuse always`, which a review removed. HAProxy 2.6 stops reading an HTTP/2 connection while one stream's buffer is
full, so a client that did not read its response blocked every other client on that connection (`TestHAProxyLetsNoSlowReaderBlockAnotherClient`).
`tune.h2.initial-window-size` of 15,000 or 7,000 did not help. `http-reuse safe` and HTTP/1.1 to the gateways both did. The second is shipped: see [balancer.md](balancer.md).

| To the gateways | Flood of HTTP/1.1 clients | Starved gateway: added p99 without; with the agent check |
|---|---|---|
| HTTP/2, `safe` | `scenarios/balancer/flood.yaml` missed 60 floors, with a wait of 1 ms in the gateways' sockets: HAProxy was the bottleneck | 59, 96, 140; 37, 23, 18 ms |
| HTTP/1.1, `always` | P1 and P7 held at 26,000 attempts/s on one gateway thread, and with 1 MB bodies | 49, 88, 139; 31, 18, 13 ms |

On one virtual machine with 30% steal, `flood-large.yaml` had 96.6% on time before the credit and 56% after it and other changes, one run each. The cause is not known.
