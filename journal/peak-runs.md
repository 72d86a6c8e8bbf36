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

## One machine with heavy CPU steal

Full-length `corvane.yaml`, unchanged, on an otherwise idle 32-vCPU guest, alternated in this order without a warm-up run. Each build used its own generator and checker.
The vCPU wait covers the whole run, the check included.

| Run | Build | vCPU wait, s | Verdict | `result_expired`: status 200, 410 | `result_unavailable` |
|---|---|---|---|---|---|
| 1 | `58dd5c4` | 321 | **P1 failed**; all 40 contracts missed deadlines; the generators lagged | 6, 39 | 4 |
| 2 | `05e2e58` | 313 | P7 failed | 0, 9 | 0 |
| 3 | `58dd5c4` | 129 | Pass | 3, 1 | 4 |
| 4 | `05e2e58` | 78 | Pass | 0, 3 | 0 |
| 5 | `58dd5c4` | 678 | **P1 failed**; all 40 contracts missed deadlines; the generators lagged | 260, 842 | 69 |
| 6 | `05e2e58` | 613 | P7 failed | 0, 6 | 0 |
| 7 | `58dd5c4` | 506 | P7 failed | 54, 113 | 15 |
| 8 | `05e2e58` | 137 | Pass | 0, 2 | 0 |
| 9 | `58dd5c4` | 93 | Pass | 6, 0 | 6 |
| 10 | `05e2e58` | 92 | Pass | 0, 4 | 0 |

A cell below has the five phases: warm-up; peak; learner faults; leader kill; node loss. `05e2e58` does not report steal.

| Run | Mean steal, % | Completed, thousands/s | Missed floors | On time, % | Longest stall, ms |
|---|---|---|---|---|---|
| 1 | 10; 23; 11; 5; 6 | 90; 75; 115; 169; 166 | 0; 696; 592; 26; 0 | 99.861; 5.198; 22.595; 87.257; 91.714 | 326; 21,153; 11,144; 2,088; 1,282 |
| 2 | | 86; 167; 180; 179; 179 | None | 89.745; 98.814; 100; 100; 99.969 | 716; 592; 156; 203; 351 |
| 3 | 6; 10; 8; 0; 0 | 90; 180; 180; 180; 180 | None | 100; 99.998; 99.996; 100; 99.999 | 118; 299; 328; 207; 244 |
| 4 | | 90; 180; 180; 179; 180 | None | 100 in all | 71; 131; 131; 193; 91 |
| 5 | 26; 22; 22; 23; 21 | 90; 135; 129; 120; 114 | 0; 363; 351; 531; 651 | 99.997; 27.919; 15.277; 4.756; 3.409 | 254; 4,555; 5,289; 8,279; 8,648 |
| 6 | | 90; 170; 179; 176; 178 | None | 100; 99.739; 99.881; 99.543; 99.982 | 113; 402; 351; 467; 340 |
| 7 | 11; 17; 19; 18; 17 | 90; 180; 179; 177; 169 | None | 100; 99.998; 99.987; 99.389; 93.487 | 186; 286; 348; 494; 1,056 |
| 8 | | 90; 180; 180; 179; 180 | None | 100; 100; 100; 99.997; 100 | 75; 164; 150; 286; 158 |
| 9 | 2; 4; 3; 3; 4 | 90; 180; 180; 180; 180 | None | 100 in all | 83; 148; 142; 190; 180 |
| 10 | | 90; 180; 180; 179; 180 | None | 100; 100; 100; 99.999; 100 | 62; 166; 141; 270; 155 |

| Run | Added p50/p99/p99.9, ms | Gateway CPU, µs a request | Guard | Worker | Learner |
|---|---|---|---|---|---|
| 1 | 27/163/234; 1,020/4,731/7,506; 478/3,247/4,828; 106/678/1,110; 120/465/636 | 77; 52; 57; 52; 51 | 50; 20; 23; 26; 27 | 30; 11; 15; 17; 17 | 4.7; 0.6; 0.4; 1.6; 1.4 |
| 2 | 57/499/604; 68/260/424; 24/57/84; 28/91/136; 55/162/214 | 71; 50; 51; 51; 51 | 32; 20; 24; 22; 21 | 18; 13; 13; 13; 13 | 2.6; 1.8; 1.8; 3.2; 2.1 |
| 3 | 21/37/54; 49/114/166; 48/115/185; 24/57/102; 23/48/137 | 85; 54; 54; 52; 50 | 40; 22; 22; 22; 24 | 27; 18; 18; 16; 15 | 5.0; 2.0; 1.0; 2.9; 3.0 |
| 4 | 15/30/40; 23/43/69; 19/35/67; 20/51/116; 20/35/52 | 69; 49; 49; 48; 48 | 43; 26; 25; 23; 26 | 19; 13; 12; 12; 12 | 6.7; 3.8; 2.1; 3.8; 3.8 |
| 5 | 43/154/189; 326/1,181/1,901; 368/1,204/2,344; 474/1,825/2,559; 519/2,200/3,031 | 67; 51; 52; 53; 54 | 31; 20; 21; 18; 21 | 23; 13; 13; 12; 11 | 2.9; 0.8; 0.5; 0.7; 0.6 |
| 6 | 33/57/72; 75/218/268; 71/174/256; 67/210/309; 79/174/212 | 64; 45; 45; 45; 45 | 32; 18; 19; 18; 19 | 17; 11; 12; 12; 11 | 4.0; 1.6; 0.8; 1.6; 1.4 |
| 7 | 22/45/74; 57/126/174; 67/156/204; 87/226/311; 96/417/694 | 73; 47; 47; 47; 47 | 37; 20; 20; 21; 25 | 23; 16; 15; 15; 14 | 4.2; 1.6; 0.9; 1.4; 1.3 |
| 8 | 17/31/43; 28/55/100; 26/50/71; 27/104/188; 29/54/86 | 71; 48; 48; 48; 47 | 42; 23; 23; 22; 24 | 19; 13; 12; 12; 12 | 6.4; 3.3; 1.7; 3.4; 3.3 |
| 9 | 16/29/45; 28/54/80; 26/55/82; 29/63/99; 31/66/102 | 77; 51; 51; 50; 50 | 41; 23; 23; 22; 24 | 23; 16; 16; 16; 15 | 5.0; 3.0; 1.6; 2.9; 2.9 |
| 10 | 16/29/39; 26/50/69; 22/41/65; 26/95/180; 27/54/85 | 70; 48; 48; 48; 48 | 43; 24; 24; 22; 25 | 19; 13; 12; 12; 12 | 6.5; 3.5; 1.9; 3.5; 3.5 |

**With over 20% steal at full load the new build collapsed and missed floors, in both such runs. The release missed none at a similar vCPU wait**, although its steal during the load is unknown.
The cause is not isolated. In runs 9 and 10, the pair with equal waits, the new build has the shorter tail in the leader kill, and costs 6% more on gateways and 26% more on workers at the peak.
It answered `result_unavailable` in every run, and the release in none.

## One shard, and the peers

Alternated in this order on another idle 32-vCPU guest, with `--duration 4s`, and `--warm-up 3s` for `bin/peers`. Each build used its own benchmark programs.
A `bin/decisions` cell has decisions/s; p50/p99 in ms; decisions per CPU-second. Every run at 300,000/s was exact, and refused nothing.

| Run | Build | vCPU wait, s | `--rate 300000` | `--rate 560000` | Exactness at 560,000/s |
|---|---|---|---|---|---|
| 1 | `4d2c2bf` | 131 | 299,300; 15/31; 39,500 | 335,800; 3,605/4,719; 70,000 | **Failed:** 378,917 unanswered, 40 wrong tenant-seconds; 752,386 shed |
| 2 | `05e2e58` | 17 | 299,600; 13/31; 49,400 | 558,300; 33/74; 76,300 | Exact; 131,236 refused |
| 3 | `4d2c2bf` | 1 | 299,000; 13/27; 46,400 | 326,700; 3,211/4,719; 80,100 | **Failed:** 413,820 unanswered, 115 wrong tenant-seconds, decision IDs; 810,896 shed |
| 4 | `05e2e58` | 19 | 299,300; 11/22; 46,800 | 559,300; 655/803; 92,000 | Exact; 1,686,166 refused |
| 5 | `4d2c2bf` | 84 | 299,500; 33/59; 47,000 | 214,200; 4,456/4,850; 53,800 | **Failed:** 917,488 unanswered, 200 wrong tenant-seconds, decision IDs; 873,834 shed |
| 6 | `05e2e58` | 23 | 299,500; 11/23; 48,700 | 559,600; 55/82; 77,800 | Exact; 326,185 refused |

**At 560,000/s the new build failed every run, also without steal.** Its leader refused nothing as `overloaded`, and the gateways' shedding did not bound the delay. The cause is not isolated,
and the rate at which it starts was not measured. "Decision IDs" is the check for a gap or a repetition; that violation was not traced.

A `bin/peers` cell has requests/s, then CPU µs a request.

| Run | Floorguard: gateways + guards | nginx | Redis | Floorguard's CPU over the peers' |
|---|---|---|---|---|
| 1 | 46,300; 43.0 + 40.9 | 57,200; 58.5 | 40,100; 53.6 | 0.75 |
| 2 | 69,000; 34.3 + 30.5 | 76,600; 47.8 | 59,900; 38.3 | 0.75 |
| 3 | 68,700; 33.7 + 33.6 | 75,200; 48.3 | 61,500; 37.8 | 0.78 |
| 4 | 69,300; 33.8 + 30.0 | 75,900; 46.8 | 41,600; 54.4 | 0.63 |
| 5 | 64,900; 39.7 + 36.2 | 75,200; 46.7 | 54,900; 42.3 | 0.85 |
| 6 | 67,700; 35.9 + 30.6 | 72,500; 52.0 | 58,000; 39.1 | 0.73 |

## Reproducing the collapse under steal

One real-time thread on each core, busy in random slices of 1 to 5 ms, stood for steal. The scenario was 12 s of `corvane.yaml`'s peak. One run each; a cell is for the last 7 s.

| Nominal share taken | `05e2e58` | `62f4e81` | That with a credit that also shrinks with the gateway's own delay |
|---|---|---|---|
| 25% | 61 / 236 | 40 / 97 | 34 / 84 |
| 42% | 71 / 368; no missed floor | 143 / 3,503; 211 missed | 645 / 5,505; 268 missed |

In the collapse, the worst gateway's requests waited 1.3 s in its sockets, and 41 ms for the leader. So that gateway's one thread saturates first, and the release's does not.
Shedding more did not help, and was not adopted. Next: compare the two builds' profiles of the busiest gateway under this load.

At 800,000 requests/s on the internal protocol, on a machine where 560,000/s was exact, the leader made 546,000 decisions/s with a p99 of 4.7 s. **Two wrong guesses,** one run each:
refusing best-effort requests while congested, as the release did, gave 544,000; fewer key lookups gave 432,000 to 462,000. The p99 stayed. The single deciding core remains the suspect.

## Before 0.3.1

`corvane.yaml` in full, alternately, on an otherwise idle machine of 32 vCPUs. No run missed a floor. Latency and CPU time are those of the phase `peak`.

| Build | Wait for the host's CPUs, s | Verdict | Late requests | Added p50 / p99, ms | Gateway, guard and worker, µs a request |
|---|---|---|---|---|---|
| `1f7e783` | 102 | P7 failed for 25 contracts | 37,614 | 35 / 108 | 53, 26, 21 |
| `c77a092` | 5 | Pass | 0 | 27 / 54 | 54, 25, 17 |
| `1f7e783` | 2 | Pass | 0 | 22 / 42 | 51, 24, 16 |
| `c77a092` | 10 | Pass | 0 | 25 / 48 | 54, 25, 17 |
| `1f7e783` | 30 | Pass | 0 | 24 / 49 | 52, 24, 16 |
| `c77a092` | 56 | P7 failed for 1 contract | 851 | 35 / 167 | 52, 23, 17 |

The same on a later build. Late requests are those of all phases.

| Build | Wait for the host's CPUs, s | Verdict | Missed floors | Late requests | Added p99, ms | Longest stall of the leader kill, ms |
|---|---|---|---|---|---|---|
| `1f7e783` | 315 | P1 failed; P7 void, because the generator lagged | 225 | 1,528,848 | 1,891 | 2,100 |
| `53baa05` | 80 | P7 failed | 0 | 6,142 | 143 | 324 |
| `1f7e783` | 112 | Pass | 0 | 335 | 61 | 207 |
| `53baa05` | 60 | Pass | 0 | 6 | 75 | 283 |
| `1f7e783` | 30 | Pass | 0 | 620 | 73 | 349 |
| `53baa05` | 5 | Pass | 0 | 4 | 47 | 227 |

The release passed with a longer wait than that of the new build's failed run, so the wait alone does not explain that failure. The median CPU time of a whole run differed by 0.4%.

The same near the release. No run missed a floor, and the median CPU time again differed by 0.4%.

| Build | Wait for the host's CPUs, s | Verdict | Late requests | Added p99, ms | Longest stall of the leader kill, ms |
|---|---|---|---|---|---|
| `1f7e783` | 184 | P7 failed | 49,808 | 345 | 705 |
| `a86aa8b` | 16 | Pass | 0 | 51 | 144 |
| `1f7e783` | 69 | Pass | 0 | 62 | 184 |
| `a86aa8b` | 38 | Pass | 0 | 52 | 196 |
| `1f7e783` | 22 | Pass | 0 | 47 | 163 |
| `a86aa8b` | 41 | Pass | 1,643 | 61 | 378 |

## With the result store and credits

`scenarios/corvane.yaml` on a 32-core machine, alternated with 0.3.1. Latencies and CPU times are ranges over the four phases at full load.

| Build | Verdict | Mean steal | Added p50, ms | Added p99, ms | Worker µs | Guard µs |
|---|---|---|---|---|---|---|
| 0.3.1 | P7 failed | 3-7% | 34-54 | 95-172 | 17-21 | 23-28 |
| `0e6c6a0f`, an object for each result | P7 failed, 29 floors missed | 1-2% | 40-105 | 108-688 | 22-24 | 24-29 |
| 0.3.1 | P7 failed | 0% | 24-27 | 52-264 | 17-19 | 24-26 |
| `0e6c6a0f` | P7 failed | 1-3% | 39-107 | 164-389 | 20-24 | 24-29 |
| 0.3.1 | P7 failed | 0% | 25-27 | 56-270 | 17-19 | 24-26 |
| `0e6c6a0f` | Collapsed: 2,622 floors missed, and P6 failed | 10-23% | 516-1,276 | 2,769-12,674 | | |
| 0.3.1 | P7 failed | 4-9% | 36-68 | 108-264 | 18-21 | 23-28 |
| `a0200210`, with the [result log](result-log.md) | Passed | 0-1% | 28-32 | 65-75 | 19-20 | 24-26 |
| 0.3.1 | Passed | 0-3% | 28-30 | 58-80 | 16-17 | 22-25 |
| `a0200210` | P7 failed for one contract | 1-3% | 32-43 | 69-100 | 19-20 | 23-25 |
| 0.3.1 | Passed | 1-2% | 25-33 | 47-107 | 17 | 22-25 |
| `a0200210` | Passed | 0% | 26-29 | 58-71 | 19-20 | 24-26 |

The first six runs shared one machine, and the last six another. The stalls of about 260 ms in 0.3.1's runs without steal were not traced.
The text of the P6 violation was not kept. A smaller collapse showed a credit for a delivered result, which [credits.md](credits.md) describes with its fix.

I expected the store to be free at this scenario's 0.5% of asynchronous requests. That share is 900 results a second, and each cost its worker's only thread 0.9 ms.
What remains is about 3 µs a request in the workers, 1 in the guards, and 3% of the whole run's CPU time.

## With the gate, the leader's credit and the gateway's headroom

`corvane.yaml` with phases of 14 s on 32 cores, alternated. Ranges cover the four phases at full load. No run missed a floor.

| Build | Verdict | Mean steal | Completed, thousands/s | Added p50, ms | Added p99, ms | Longest stall, ms |
|---|---|---|---|---|---|---|
| 0.3.1 | P7 failed | 4-6% | 178-179 | 38-48 | 120-315 | 1,140 |
| `ec4efc39` | Passed | 1% | 155-170 | 29-34 | 71-111 | 273 |
| 0.3.1 | Passed | 0-2% | 180 | 24-34 | 49-72 | 164 |
| `ec4efc39` | Passed | 1-6% | 145-176 | 26-41 | 61-134 | 586 |
| 0.3.1 | Passed | 0-4% | 179-180 | 28-44 | 61-136 | 352 |
| `ec4efc39` | Passed | 2-4% | 147-162 | 34-39 | 82-121 | 586 |

An earlier run of `cdfd349f` at 4 to 8% steal failed P7 for 39 contracts. **The controllers shed 2 to 20% of a load that 0.3.1 serves, and the latency is no lower.**
So the delay at the peak hardly follows the best-effort load, and the targets lie near its ordinary value. Two runs of each variant of `4d63001f`, with a peak of 10 s and 0 to 5% steal:

| Leader's `deadlineDivisor`, gateway's `waitsPerTargetDelay` | Completed, thousands/s | On time, % | With a fifth of each core taken (one run) |
|---|---|---|---|
| 16, 4 (kept) | 138, 141 | 99.999, 99.946 | 94,000/s, 95.7% on time, no missed floor |
| 10, 4 | 169, 146 | 99.999, 100 | |
| 16, 2 | 165, 157 | 99.995, 99.844 | |
| 10, 2 | 175, 150 | 100, 99.893 | 101,000/s, 95.8%, no missed floor |

A divisor of 10 looks better, but was not kept: with it, the simulation shed 3,403 requests beside a disk of 15 ms, and one overload's p99 passed its limit.
A higher target should never shed more, so the path delay's estimate is probably fragile near the target.

`corvane-overload.yaml` (twice the peak) was void before and after, because the generators ran out of ports. It missed 653 and 421 floors, with 7% and 67% on time.
A generator costs 31 to 41 µs a request there, so it needs 12 of the 32 cores.

`corvane-streams.yaml` (104,000 streams) had 68% on time and 162 missed floors before. Three runs since missed none: one passed, one had 100% on time, and one failed P7 for two contracts at up to 17% steal.
The last two also had two `silent_ticket` flags each, which a smaller reproduction traced to the generator's retries in the drain. One run after that fix passed, at up to 1% steal: 100% on time, an added first-token p99 of 56 to 143 ms, and a gap p99 of 103 to 154 ms.

The first eviction grows each replica's heap by 55 MB at once, and raised the p99 to 160 to 900 ms on 3 cores; later ones to 70 to 250. Pacing `heapmemory`'s population gained nothing there, where it may not have been active.

## The frozen 0.4.0 beside 0.3.1

Each version's own `corvane.yaml`, at full length, alternately on one idle 32-core machine. No run missed a floor. Ranges are over the four phases at the peak.

| Build | Steal | Verdict | On time, % | Completed, thousands/s | Added p50 / p99 in `peak` | Gateway; guard µs in `peak` |
|---|---|---|---|---|---|---|
| `7300bbd` | 2.9% | P7 failed | 90.5 to 98.3 | 166 to 174 | 104 / 880 | 54; 28 |
| `af7ba7ad` | 2.2% | Passed | 99.90 to 100 | **122 to 170** | 41 / 85 | 60; 25 |
| `7300bbd` | 0.7% | Passed | 99.91 to 100 | 179 to 180 | 38 / 130 | 58; 24 |
| `af7ba7ad` | 0.1% | Passed | 99.99 to 100 | 175 to 180 | 32 / 63 | 59; 26 |
| `7300bbd` | 0.3% | Passed | 100 | 180 | 28 / 68 | 55; 24 |
| `af7ba7ad` | 0.3% | Passed | 99.998 to 100 | 172 to 180 | 30 / 58 | 58; 27 |

Under steal, 0.4.0 keeps the deadlines by shedding best-effort work, where 0.3.1 serves it and is late. Without steal its p50 is no lower, its p99 in the fault phases is higher (70 to 88 ms against 49 to 68), and it uses about 7% more CPU time.
Three earlier runs of `e39ed375`'s code had one pass (2 to 4% steal), one failure of P7 for one contract (0 to 1%), and one collapse with 2,680 missed floors (17 to 30%, void). No run of the frozen code had that much steal.
