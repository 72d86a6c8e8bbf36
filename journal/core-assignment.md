# Assigning cores on a crowded machine

All figures are measured, one run each. *Scaled* is 22 to 27% of `corvane.yaml` on 11 cores of a busy guest (AMD family 26). *Full* is
`corvane.yaml` with 2 to 3 s of warm-up and 5 to 6 s of peak on an otherwise idle 32-vCPU guest (AMD family 25). CPU is µs a request.

## Problem

With a quarter of the cores idle, the generators lagged by 50 to 140 ms and the added p99 was above 100 ms. A trace of
`sched_switch` showed all three generators and the busiest gateway on one core for a quarter of a second. Over 3 s, threads ran for 24 s and
waited in run queues for 22 s, and 40% of a gateway's wake-ups were on another core. These guests' kernel has a `sched_vcpu_pack` setting,
which was left as it is; a stock kernel was not tried.

## Options

| Scaled | Added p50 / p99, ms | Send lag p99 | Gateway | Worker |
|---|---|---|---|---|
| The kernel's placement; nice 10 for gateways and workers | 21 to 30 / 117 to 181 | 6 to 87 | 63 | 19 to 20 |
| Guards with a 100 µs scheduler slice | 24 / 144 | 52 | 63 | 20 |
| The same, and generators at nice 10 | 34 / 103 | 45 | 65 | 21 |
| `SCHED_IDLE` for all but the guards | 28 / 269 | 44 | 62 | 20 |
| Gateways pinned in turn, whatever their load (`fc2f106`) | 21 / 96 | 8 | 55, from 64 | 19, from 23 |
| **Pinned by measured load** (`internal/affinity`) | 18 / 58 | 1.6 | 54 | 16, from 19 |

With the last, the gateways' run-queue time fell from 6.4 to 3.0 s and their migrations from 10,586 to 46.

Fixed pinning fails because loads differ fourfold: the largest tenant's gateway needs 0.6 of a core. The balancer therefore measures each process every
100 ms. Moving the one process that most reduces the imbalance cannot separate two heavy processes when every other core is full of light
ones, so it places the heavy ones first and lets them displace others.

A set of cores for each role, without pinning inside it, gained no CPU time (full, `fc2f106`: gateway 62 against 61 to 65).

## The guards' cores

| Full, added p50 / p99, ms | First run | Second run |
|---|---|---|
| Confined to 7 cores, 1 ms steps | 27 / 62 | 31 / 82 |
| The same with 2 ms steps | 61 / 299, on a new guest | 35 / 77 |
| Confined to 9 cores; 3 ms rounds in gateways | 29 / 70 | 39 / 117 |
| Any core; 5 cores without pinned processes | 29 / 54 | 33 / 134 |

The host withheld 0 to 6% of the CPU, which explains more of the differences than the settings do. The guards are therefore not confined, which
could starve them on a smaller machine. They keep a higher priority, and 6 of 32 cores have no pinned process.

## What the machine adds

- **The first run on a new guest is the worst.** The host supplies each page at its first touch. `clear_page_erms` was then 9% of the guards'
  profile, a step took 4 to 6 ms to decide instead of 2, and all seven such runs failed or were void.
- **Withheld CPU decides the verdict.** With up to 6% steal, the later short runs mostly passed. With 8 to 20%, the floors held and P7 failed. With 30 to 45%, every build
  failed. The leader's deciding stage is occupied about 90% of the time on these cores, and a virtual core that waits for the host stalls whatever is pinned to it.

## Not tried

Counting a core's steal time as load, and keeping idle virtual cores from halting.
