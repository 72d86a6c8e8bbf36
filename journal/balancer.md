# HAProxy in a flood

`scenarios/balancer/flood.yaml` missed floors with HTTP/2 and `http-reuse safe` to the gateways, while they had time to spare. All runs used HAProxy 2.6, 20,000 descriptors and a `somaxconn` of 4,096.

| To the gateways | Fault | Cause |
|---|---|---|
| HTTP/2, `always` | A slow reader blocks other clients | HAProxy stops reading a connection while one stream's buffer is full ([credit-and-weights.md](credit-and-weights.md#weights)) |
| HTTP/2, `safe` | HAProxy saturates | A client connection's first request may not reuse a connection. Delay makes open-loop clients connect, and each then costs a handshake with a gateway too. The machine opened up to 30,000 connections a second |
| HTTP/1.1, `always` | `TestHAProxyPassesOnAClientsDisconnect` failed | The test's stub did not read the request body, and until then Go's HTTP/1.1 server does not detect a disconnect |
| The same | HAProxy still closed and reopened connections in a flood | It stops pooling them once it uses 20 to 25% of its descriptors, and the clients' connections count |

The shipped configuration is the third, with those two ratios at 85 and 90%. With 100%, HAProxy ran out of descriptors and answered 75,709 requests with 503.

## Measurements

The unchanged scenario on an idle machine with 32 cores. The last three rows are one run each, ended before their check.

| Configuration | Threads | Open requests in the flood | Result |
|---|---|---|---|
| Shipped | 8 | 1,300 to 1,500 | 3 of 3 pass, 100% on time. Added p99 of 83, 24 and 71 ms in the flood, and 23, 17 and 17 ms with 1 MB bodies |
| Shipped | 4 | 11,200, then 4,200 | Carried the rate |
| Default descriptor ratios | 8 | 5,100 to 5,900 | Carried the rate |
| HTTP/2, `safe` | 8 | 32,000, rising to 68,000 | Answered about 30,000 of 56,000 attempts/s |

`bench` gave HAProxy 4 threads, and now gives it half of the cores, up to 8. `starved-gateway.yaml` passed 3 of 3 runs, with an added p99 of 29 to 35, 22 to 27 and 16 to 20 ms in its three starved phases.
Stopping three gateways in turn with a `--drain-delay` of 3 s failed none of 20,720 requests.

## When HAProxy saturates anyway

On 10 cores of a busy machine the shipped configuration missed 230 floors, and did not recover in the run. The flood takes all of `maxconn`, and a contract's new connections wait in the same accept queue.

[experiments/haproxy-source-limits](../experiments/haproxy-source-limits/floorguard.cfg) marks an address by its rate of 4xx responses. These are single runs of a 5 s flood on those cores, with load averages of 30 to 100, so only large differences count.

| Rules for such an address | Missed floors | On time | Resets |
|---|---|---|---|
| None | 49, 50 | 75, 63% | 0 |
| `set-nice`, and new connections rejected near `maxconn` | 14, 44, 23 | 98, 85, 86% | 785 to 105,000 |
| Also `Connection: close` after a 4xx | 12, 20 | 59, 44% | 142,000 |

**Wrong guess:** that rejecting a connection is cheap. The client then connects for each attempt, and the accept queue still overflows. No variant kept P1, and each would reset
in-floor requests that share an address with a flood, so none is shipped.

## A second frontend for contracts

A probe ran HAProxy with `maxconn 200` before a stub. A flood opened 400 connections, sent one request on each and kept them open. A contract then sent 10 requests on new connections.

| Configuration | Answered within 300 ms |
|---|---|
| Shipped, with `maxconn 1000` | 10 |
| Shipped | 0 |
| Two frontends of 100 connections, and an nftables rule that redirects the contract's address to the second | 10 |
| The same, with the flood from the contract's address | 0 |

So connections can be reserved by address, but the shipped file cannot know those addresses, and a contract's own excess or a shared NAT defeats it. No configuration can do more: the API key is readable only after the accept
that the flood has exhausted. `TestFloodThroughHAProxyMissesNoFloor` missed 206 floors on 3 cores, but the generators also ran out of descriptors or ports, which voids the run.
