# The load generator

## Problem

The benchmark must offer 180,000 requests/s over HTTP/1.1 on the same 32 cores as the cluster, open-loop, with about 10,000 requests in flight
and 20,000 descriptors a process. Every core that the generator uses is taken from the system under test.

## Options

One generator's sixth of `corvane.yaml` (30,000 requests/s, 64 listeners) against a mock server that answers after 40 ms, on loopback. The
machine, a 32-vCPU AMD EPYC guest, was shared with other work. CPU is user plus system time per request.

| Option | CPU µs | Runs |
|---|---|---|
| A goroutine for each request, on fasthttp's client; it records and parses nothing | 50.7, with opening the connections | 1 |
| One goroutine, epoll, a 0.5 ms tick; it parses and records everything | 22 to 27 a second after the first, 43 in the first | 1 |
| The same with a raw `nanosleep` system call | 23 to 27, and 34 in the first second | 2 |
| The same with a 1 ms tick | 23 to 24, and 30 in the first second | 1 |

The event loop with the raw sleep is kept. In its profile, system calls are 83% of the samples and `write` alone 70%: on loopback the sender pays for
the receiver's TCP processing and wake-up. The schedule is 6%, and parsing about 1%. So little is left to gain in user space.

Wrong guess: that the tick's wake-ups were the main cost. Halving their number saved about 2 µs, within the noise, and would add up to 0.5 ms to every
reading, so the tick stays at 0.5 ms. The raw sleep gained nothing measurable in the steady state either.

Eight generators together, against four mock processes at a load average of 40 to 47 from other work, offered 150,000 to 186,000 requests/s on 4.7
to 5.4 cores, but lagged by up to 540 ms, and a mock ran out of descriptors. That shows the cost, not a valid 180,000 requests/s run.

## A second profile

A tenth of `corvane.yaml` (18,000 requests/s, one generator, 8 gateways) with its cluster on 4 cores, beside other work. Over HTTP/1.1 the kernel had 68% of the
samples, and `sendto` 46%, over half of that for the receiver. Kept: no copy or parse of a stream's plain token frames, one search for each usage count, a one-pass head
parser, and no time or logarithm for most arrivals that belong to other generators. The first 300,000 requests of 86 scenarios' schedules hash the same as before.

| CPU µs a request, alternated | Before | After |
|---|---|---|
| HTTP/1.1 | 25.5, 24.7 (void: it lagged), 24.2 | 23.3, 25.0, 23.8 |
| HTTP/2 | 22.0, 21.9, 21.9 | 20.7, 19.5, 19.6 |
| 2,800 streams of 150 tokens, HTTP/2 | 367, 351, 328 | 225, 228, 234 |
| `BenchmarkSchedule`, one of 20 generators (one run) | 1.9 | 1.4 |

The gain over HTTP/1.1 is within the noise. Twice the peak needs about 8.6 cores over HTTP/1.1 and 7.2 over HTTP/2, extrapolated; it was not run.
HPACK's encoder is 18% of the HTTP/2 profile. Literal fields would remove that, but would also make the gateway's decoding cheaper, and so change the load.

The prompts of `trace.prefixes` were checked on one worker, where placement cannot matter: with Mooncake's conversations at 1/32 of their size, 31% of the prompt tokens
were cached in the second 30 s. On the 64 workers of `conversations.yaml` it was 4.4%.

## Starvation on a saturated machine

The kernel shares cores evenly among runnable threads, and a generator is one thread beside 76 node processes. With `corvane-20k.yaml`, one run each, all beside
other work whose size varied, so the rows are not a controlled comparison:

| Generators | Load average at the end | p99 send lag, worst phase |
|---|---|---|
| 2 | 92 | 46 s |
| 4 | 129 | 25 s |
| 4 | 42 | 44 ms, void |
| 4, nice -10 | 56 | 18 ms |

`--generator-nice` is off by default because a negative value needs privileges. Turn it on when the cluster saturates the machine.

## Other choices

- **Every generator computes every arrival and keeps each Nth.** Independent processes at 1/N of the rate would sum toward Poisson and lose the
  burstiness that the scenario asks for. The cost is 4% of the profile at six generators, and grows with their number.
- **Request numbers are hidden in the UUIDs.** A record then needs 8 bytes for its ID, and the checker joins the audit export with no table of IDs. The
  number is masked with a hash of the other bits, so the ID store sees scattered keys, as with real UUIDv4.
- **Each generator has its own loopback address.** A gateway tells clients apart by address. With one address, generators in a flood also shared 28,000 ports to each gateway, and together
  sent 6,000 to 11,000 requests/s once half were in use, probably because `connect` searches them.
