# The backend path

## Problem

Through `worker --backend`, a gateway and a worker should cost less CPU than two nginx hops, and then half of that. `benchmarks/relay`
showed 2.7 times as much for a unary request, and more for a token. The worker had five sixths of it: three goroutines for each request in
`net/http`, a wake-up for each token, and `encoding/json` over every body (last in commit 8a96d0e).

## Design

`backend/httpclient` reads the server's sockets in the event loop's rounds. A small request is rewritten and written where it is dispatched,
and each part of a response is parsed where it is read. TLS runs on the same sockets. fasthttp parses a response's head; no library that we
found parses a chunked body without blocking, so that part is ours and is fuzzed against `net/http`. Bodies over 32 KiB are parsed on a goroutine.

## Results

`bin/relay`, three alternated runs on an idle 32-vCPU AMD EPYC machine. Gateway plus worker, in µs. "Before" is 8a96d0e.

| Workload | Before | After | Two nginx hops |
|---|---|---|---|
| Unary, 9,000/s | 277 to 304 | 87 to 100 | 104 to 107 |
| Unary, 155/s | 1,085 to 1,351 | 537 to 610 | 211 to 298 |
| Token, 2,000 streams | 83 to 90 | 30 to 32 | 26 to 27, but saturated at 75% of the rate |
| The same on a shared machine, with two nginx processes for each hop | | 36 to 37 | 38 to 40 |
| Token, 32 streams | 177 to 215 | 40 to 54 | 33 to 48 |
| Prompt of 1 MB | 23,200 to 28,100 | 11,100 to 11,900 | 1,100 to 1,200 |
| Response of 10 MB | 87,000 to 110,000 | 68,000 to 87,000 | 13,000 to 15,200 |

So the path is just below two hops under load, above them on a lightly loaded worker, and nowhere near half.

| Change, on a shared machine | Worker's CPU |
|---|---|
| The event loop's client, with gjson in place of `encoding/json` (one step, not measured apart) | Unary 321 to 54 µs; token 62 to 24 µs; light token 231 to 31 µs |
| Stream connections reused on vLLM and SGLang | Connecting and closing were 10% of the profile with streams |
| Events parsed in place, with pooled memory and one pass less | From 40% to 33% of the profile with streams; no change for a unary request |

## What remains

- Two nginx hops make two reads and two writes for a token, and we make one of each. So half needs a user-space cost of zero, unless tokens
  share packets, which delays them. The gateway's write is 62% of its CPU, and the worker's read, with its ACK, 27% of the worker's.
- With `GOMAXPROCS=2` a token cost 26 µs instead of 30 to 32, but its median delay rose from about 5 ms to 12 to 21 ms. The difference is the
  threads that `eventloop.RunBatch` wakes. The default stays.
- At 155 requests/s, nothing shares a wake-up, and the gateway also makes two round trips to the guard.
- A large body is validated as JSON, encrypted between the hops and kept for a retry. nginx does none of that. See [large bodies](large-bodies.md).

## Mistakes

- The benchmark first gave nginx one process for each hop. Saturated, it fell behind, and looked cheaper for each token than it is at the full rate.
- A timeout of the TLS handshake was first wrapped, so the health check took it for a slow answer.
