# Runs at the peak, against 05e2e58

All figures are measured. Separate machines ran `benchmarks/machines`, on virtual machines whose network is a user-space tunnel. `a / b` is the added p50 / p99 in ms.

## One machine

Full-length `corvane.yaml` on an idle 32-vCPU guest, alternated, in this order. No run missed a floor. Each build used its own generator and checker.

| Build | Verdict | Seconds that vCPUs waited | p99 at the peak | p99 in the leader kill | Longest stall | CPU µs: gateway, guard, worker |
|---|---|---|---|---|---|---|
| `05e2e58` | P7 failed | 4 | 158 | 78 | 389 | 49, 27, 16 |
| `749c22e` | Pass | 1 | 42 | 118 | 327 | 53, 25, 16 |
| `05e2e58` | Pass | 4 | 42 | 67 | 235 | 50, 26, 13 |
| `749c22e` | Pass | 18 | 54 | 108 | 360 | 54, 25, 16 |
| `05e2e58` | Pass | 43 | 44 | 78 | 270 | 51, 26, 14 |
| `749c22e` | Pass | 128 | 62 | 143 | 395 | 55, 24, 16 |

The leader kill is slower in every pair, as on the slice. The cause is not isolated. Two candidates: best-effort traffic is no longer refused during a recovery, so its backlog
competes with the floors, and one core now decides that backlog. `flood-large.yaml` passed three of three with `749c22e`, and two of three with `05e2e58` (one void).

## The slice

`corvane-slice.yaml`, on two sets of 28 machines at once, with the builds in opposite orders. The new build is `d7dc2a9`. A cell has the first set, then the second.

| Build | Peak | Leader faults | Their longest stall | P7 |
|---|---|---|---|---|
| `05e2e58` | 36 / 69; 29 / 76 | 26 / 71; 27 / 115 | 156; 281 | Both pass |
| New, with workers' reports and steps of 1 ms | 35 / 83; 25 / 50 | 30 / 132; 29 / 159 | 290; 284 | Both pass |
| Without the reports | 33 / 94; 30 / 77 | 25 / 105; 27 / 138 | 188; 312 | Both pass |
| That with steps of 2 ms, which is nearest to what ships | 29 / 84; 30 / 138 | 27 / 112; 37 / 226 | 250; 520 | The second fails, with 18% steal on its busiest gateway |

No variant beats the release, and the new build's tail through faults is longer in all six pairs. Earlier, on other machines, `05e2e58` gave 48 / 182 (P7 failed) and 35 / 119.

## Full size

`corvane-machines-short.yaml` on 83 machines with 456 cores: 3 shards, two gateways on each 4-core machine, and the kernel's default `net.core.somaxconn`. The machines were
taken as they came; earlier full runs gave the busiest gateways the fastest ones. Mean steal was 12 to 23% on gateways and workers, with peaks of 77%. One run each, in this order.

| Build | Result |
|---|---|
| `749c22e`, HTTP/1.1 | **Failed.** 3,548 missed floors in 5,963 tenant-seconds, 57 silent tickets, one cancellation billed without received content (not traced), and 90% on time at the peak, with 74 / 9,158. P2, P3, P5 and P9 held over 20.4M requests |
| `05e2e58`, HTTP/1.1 | Collapsed too, and was not checked. One generator had 15,798 open requests at 40 s, against 11,353 at 39 s in the first run |
| `369abe1`, HTTP/2 | Not checked: the launcher's 8 minute limit ended the checker. That generator had 5,655 open requests at 40 s and 9,040 at the end; a healthy run has about 1,000 |

In the first run one of the three busiest gateways collapsed with only 6% steal. Its machine overflowed the accept queue 5.1M times and retransmitted 578,000 segments: delay made clients open
connections, which added delay. **Wrong guess: the credit and the balancer weights would end that collapse.** The credit limits only best-effort attempts, and these clients follow no weight.

With HTTP/2 the same machine retransmitted 1,012 segments, so the connection storm was gone. Another of the three then had 63% steal, where it had had none, and retransmitted 48,576.

Next: bound the rate of accepted connections and stop closing them near the limit, then repeat with HTTP/2, a raised `somaxconn`, and clients that follow the weights.
