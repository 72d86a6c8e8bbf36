# HTTP/2 at the gateway

**Problem.** Over HTTP/1.1 each open request holds a descriptor, costs its own read and write, and a delay makes clients open
connections, which adds packets. Load balancers and SDKs multiplex if they can.

## The server

`experiments/frontend -front-ends nethttp,loop -connections 3000 -streams 100 -gomaxprocs 2 -coalesce 1ms`, Go's client, a 100 ms backend, two runs on a busy machine:

| Design | Requests/s | CPU µs a request | RSS, MiB |
|---|---|---|---|
| `net/http`'s server | 22,700 to 23,600 | 71 to 76 | 68 to 70 |
| x/net's framer and HPACK decoder on the event loop (chosen) | 28,500 to 29,000 | 16 | 29 |

`net/http` alone costs more than T5 allows for the whole path. The framer still parses and validates every frame and header.
Responses encode their fields as literals without a table, straight from the handler's header lines; the library's encoder was not measured.

- The connection's receive window is returned at once, and only stream windows push back. Otherwise one refused body blocks every tenant of a proxy.
- An oversized header is decoded and answered with 431, up to a limit far above ours. The framer's own limit ends the connection, which other tenants share.
- A request earns the credit for its own reset. A limit on the rate of resets would let one tenant's cancellations close a proxy's connection.

## What failed

- **Resetting a refused upload with its response.** RFC 9113 allows it, and Go and Node accept it. curl 7.88 reported a framing error and lost the 401 or 413. A later sweep now sends the reset.
- **A fixed 256 frames for each connection in a round.** 16 connections of unauthenticated requests raised another tenant's request from about 7 ms to 84 to 108 ms, because each of its hops
  waited for a long round. Sharing the 256 among backlogged connections gave 9 to 15 ms. 500 connections that each stayed below the limit still gave up to 87 ms; the short turn after an error gave 9 to 19 ms.
- **Keeping the body until the stream closed.** A review found that a client without a key, which grants no window, kept 71 MiB on one connection.
- **The time of the socket's last packet as the arrival.** On a busy connection it is always now. Reads of a backlog now take each buffer's `SO_TIMESTAMP`. The kernel merges up to 17 packets under the
  last one's time, so the age is a lower bound, and a slow sender's requests can still share a window after a pause. Interpolation was rejected, because it can stamp a request before it was sent.

## On separate machines

`scenarios/corvane-slice.yaml`, 60,000 requests/s, one build, alternated in this order. Segments are sent plus received, for each request at the peak.

| Protocol | Segments at clients | At gateways | Added p50/p99 at the peak, ms | With leader faults | Gateway CPU µs | P7 |
|---|---|---|---|---|---|---|
| HTTP/2 | 4.8 | 12.7 | 47/195 | 51/166 | 83 | Failed: one gateway, with 31% steal |
| HTTP/1.1 | 8.6 | 15.9 | 45/92 | 45/159 | 83 | Passed |
| HTTP/2 | 5.0 | 13.5 | 37/67 | 43/270 | 81 | Failed: one leader fault stalled 428 ms |
| HTTP/1.1 | 8.9 | 16.8 | 32/59 | 33/111 | 78 | Passed |

HTTP/2 removed 44% of the clients' segments and 20% of the gateways', and **no latency or CPU**: the wrong guess was that fewer packets would. A generator sends an ordinary gateway about 330 requests/s,
so writes rarely hold two. In both failures the extra time shows in the hops to the leader and the workers, where steal also differed; two runs do not tell whether the protocol contributed.
The other promises held in all four.

## T5

`bin/peers`, 8,000 clients, 4 s, three rounds on an idle 32-core machine. Redis cost 34 to 44 µs, and nginx 46 to 58 µs over HTTP/1.1 and 57 to 58 µs over HTTP/2.

| Gateways | Protocol | Requests/s | Gateway µs | Guards µs | Of the peers |
|---|---|---|---|---|---|
| 4, one thread each | HTTP/1.1 | 67,300 to 70,600 | 36 to 41 | 44 to 59 | 0.88 to 1.01 |
| 1, 20 threads | HTTP/1.1 | 51,600 to 52,900 | 37 to 42 | 36 to 40 | 0.78 to 0.91 |
| 4 | HTTP/2 | 64,600 to 65,100 | 32 to 34 | 47 to 48 | 0.78 to 0.88 |
| 1 | HTTP/2 | 45,600 to 46,600 | 26 to 27 | 41 | 0.65 to 0.72 |
| 4, guards with `--coalesce-interval 4ms` | HTTP/2 | 61,600 to 62,800 | 30 to 32 | 34 to 37 | 0.63 to 0.74 |

The target of 0.5 is missed, and the guards are the larger gap. They use about two cores from 9,000 requests/s on. Of that, 36% is the runtime's monitor thread and scheduler, 15% the log's append and sync, and
about 6% the deciding step. The cost is for each step, so longer steps lower it, for 4 ms of latency in the last row; `--gomaxprocs 2` saved a tenth. Fewer hand-offs between goroutines in a commit would be next.

Alternated with 0.2.0 in three more rounds (4 gateways, HTTP/1.1), this version costs **more**: gateways 36 to 45 µs against 31 to 39, and guards 43 to 58 against 27 to 41, for 0 to 4 ms less at the median.
Shorter steps explain about 13 µs, by the last row above; the rest was not attributed.

One gateway saturated at 1.2 cores over HTTP/2, because the loop shared a round among threads by its count of sockets. Weighing each socket by its last turn's requests raised the median rate
from 45,800 to 49,800 requests/s (9 to 16% in each round), and lowered the median latency by 16 to 25 ms, for 3 to 6 µs more a request. It was kept, because deadlines rank above CPU time.
