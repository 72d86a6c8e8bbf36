# The gateway's HTTP front end

All figures are measured, on a 32-vCPU KVM guest over loopback without TLS. The machine was shared with other builds and
benchmarks; the load average is given where it was above 5. Runs last 2 to 4 s.

The product has since moved to an event loop (event-loop.md), which the connection loop of `experiments/frontend` now runs on too.

## Problem

A gateway holds thousands of connections that wait about 100 ms each, and must notice when one closes. The response
becomes ready on another goroutine, the reader of a guard connection. Two shapes matter: one gateway with 8,000
connections (T5), and 64 gateway processes at 2,800 requests/s each on one machine (T1), where the whole system has
178 µs of CPU per request.

## Options

`go run ./experiments/frontend` serves a 300-byte POST after 100 ms and reports the server's CPU time per request.
Ranges are over three runs.

| Front end | 8,000 connections, 4 cores: µs | requests/s | RSS MiB | 280 connections, 1 core, 2,750/s: µs | Detects a disconnect |
|---|---|---|---|---|---|
| net/http | 53.9 to 58.1 | 53,800 to 56,400 | 335 | 74 to 80 | Yes, with a second goroutine |
| fasthttp's server | 36.2 to 36.8 | 63,900 to 68,500 | 196 | 96 to 102 | No |
| Connection loop on fasthttp's parser | 33.9 to 35.5 | 77,700 to 77,800 | 163 | 91 to 116 | Yes, in its next read |
| epoll loop on fasthttp's parser | 21.1 to 21.8 | 77,900 to 78,700 | 12 | 91 to 108 | Yes |

The connection loop was chosen (`internal/gateway/httpserver`). Its goroutine submits the request and returns to its
read; the goroutine that has the outcome writes the response with a non-blocking call. One sweep enforces all timeouts.

The epoll loop is 13 µs cheaper in the first shape and no cheaper in the second. It is a lower bound, without partial
reads, timeouts or TLS. `crypto/tls` needs a goroutine per connection, so the product would carry two front ends, and
the faster one would not serve a gateway that terminates TLS. It remains the largest known gain for T5.

## Wrong guess: the front end decides the cost of 64 gateways

At 2,750 requests/s every design cost 75 to 115 µs, and net/http was the cheapest; why was not isolated. The process
sleeps and wakes for nearly every packet, and that outweighs parsing.

`experiments/frontend/coalesce` holds the only scheduler slot in a raw `nanosleep` after each round, so the next poll returns
several sockets. It needs `GOMAXPROCS=1`, but covers every connection of the process, TLS included. One run each:

| | Without | 1 ms rounds | 1.5 ms rounds |
|---|---|---|---|
| Connection loop | 106 µs | 51 µs | 49 µs |
| epoll loop | 111 µs | 49 µs | 44 µs |
| Whole gateway, 8 processes at 2,500/s each (load 16 to 21) | 196 µs, 2 cores | 104 µs, 1 core | |

It adds up to one interval at each of a request's four steps. In the last row the median added latency was 16 ms with
it and 10 ms without, on a busy machine. It stays off below three events a round and with more than one core.

## The whole gateway

Against three guards, a learner and simulated workers: 8,000 closed-loop connections, 100 ms requests, 4 cores, one run
each at load 16 to 22. The differences are near the noise.

| Version | µs per request | requests/s |
|---|---|---|
| A read buffer and header per connection | 49.7 | 42,200 |
| Pooled while a connection waits | 53.9 | 56,100 |
| And a 64 MiB heap ballast | 47.5 | 59,400 |

The three guards together used 45 to 50 µs in these runs, so T5's first step, 90 µs, was missed by 2 to 10 µs. System
calls were 36% of the gateway's profile, and most of the rest was spread thinly over first touches of connection state.
The ballast was added because 4% went to regrowing stacks that each collection had shrunk.

With 8 processes the last version cost 94 to 98 µs: 31% in the two writes (client and worker), 17% in reads and 7% in
the sleep. The worker hop, one write and one read per request, is about a third of the total; it shrinks only if a
gateway's requests share fewer worker processes. With 64 processes, one run reached 91,000 requests/s at 105 µs, at
load 35. T1's 180,000/s has not been shown.

## Wrong guess: byte budgets isolate tenants

One best-effort tenant sent 1 MB bodies on 1,500 connections while an assured tenant used 100. The memory lanes held, and
no assured request was refused. But refused bodies were discarded at 8 GB/s, and the Go scheduler is fair among
goroutines, so each step of an assured request waited behind the flood.

| Assured tenant, 4 cores | requests/s | Added p50 | Added p99 |
|---|---|---|---|
| No flood | 904 | 6.8 ms | 10.6 ms |
| Flood | 72 | 1,112 ms | 1,850 ms |
| Flood, reads paced per tenant (load 75) | 887 | 9.0 ms | 17.0 ms |

The last row starts 3 s into the flood. When all 1,500 connections open and write at once, the assured p99 is still 0.4
to 1.1 s. That also happened when the flood had a wrong key and the gateway used little CPU, which points to the sender
filling 1.5 GB of socket buffers on the same machine. It has not been checked across machines.

### Throttling leaked across tenants on a shared connection

`scenarios/latency/flood-bodies.yaml` sends all tenants through one connection pool, as a proxy does. On its first run it missed 36
floors, and only 89% were on time, with an added p99 of 10 s. A refused 1 MB body was discarded at its tenant's throttled rate while the
connection stayed open, so the next request on it, of any tenant, waited behind that body or was reset. The pause after an error
response had the same flaw. A large unread body now closes the connection, and an error delays only the same tenant's next request. The
same scenario then missed no floor and had 100% on time.

`flood-connections.yaml` first shared its generators between the flood and the contracts, and had 99.84% on time with an added p99 of
246 ms, of which the guard's log accounted for 76 ms. The generators, each one thread, were up to 220 ms behind while opening
connections. With a generator of its own for the flood, the p99 was 85 ms. That also gives the contracts warm connections, so a new
connection's wait in the accept queue behind a flood is not measured by itself.
