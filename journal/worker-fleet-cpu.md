# The CPU cost of 2,000 simulated workers

## Problem

The simulated fleet shares one machine with the system under test, so its CPU time is taken from the gateways and guards.

## Design

One mutex protects all the workers of a process. The goroutine that reads a frame runs the state machine, one timer heap serves
every execution, and output is written once for each connection after the mutex is released. Jobs are recycled and the result
cache holds no pointers. The state machine, simulator and cache together took 3.3 µs and under one allocation for a request
(`BenchmarkRequest`).

## Measurements

`BenchmarkFleet`: 180,000 requests/s for 3 s, 64 gateway connections to each process, GOMAXPROCS 1. Worker CPU per request, one
run each, on a 32-core virtual machine with a load average of 14 to 30 that included other jobs. Treat small differences as noise.

| Processes | Wake on every packet | Fixed 0.9 ms sleep after each timer round | `experiments/frontend/coalesce`, 1 ms (chosen) |
|---|---|---|---|
| 40 | 74 µs | 40 µs | 42 µs |
| 16 | 56 µs | 27 µs | 35 µs |
| 8 | 31 µs | 18 µs | 26 µs |

Without coalescing, 40 processes at GOMAXPROCS 4 took 82 µs, and 4 processes with only 8 gateways took 16 µs.

The wrong guess was that batched writes would keep the cost near the state machine's. With 40 processes and 64 gateways a connection
carries 70 requests a second, so there is nothing to batch: each request costs a write, a read and often a wake-up. In a profile,
system calls were 43% of the samples.

The fixed sleep was a ten-line patch: a raw `nanosleep` in the timer loop while more than 50 jobs were open. It was cheaper with 8
and 16 processes, but it sleeps whatever the backlog and the input rate, and its delay was not measured. `experiments/frontend/coalesce`
counts work toward the interval, turns itself off at low rates, and is shared with the gateway.

## Not tried

Fewer connections for each process, through a preferred subset of workers for each gateway, would let writes batch.
