# What the fixes cost together

## 0.3.1

1f7e783 and c565f56 ran alternately, three times each, on one otherwise idle 32-core virtual machine whose host had other tenants.

| | 1f7e783 | c565f56 |
|---|---|---|
| `bin/decisions --rate 180000 --duration 4s`: decisions per CPU-second | 39,202; 44,952; 38,924 | 43,801; 41,027; 39,244 |
| Its decision latency at the p99, ms | 14.8; 12.8; 14.8 | 14.1; 13.3; 14.6 |
| Its exactness check | 3 passed | 3 passed |
| `bench --scenario scenarios/corvane.yaml` | 1 passed, 2 failed P7 | 1 failed P7, 2 were void because the generator lagged |
| CPU-seconds of both commands | 2,654; 2,570; 2,576 | 2,610; 2,626; 2,603 |

No difference in speed shows. No run of the peak failed another promise than P7, and none of c565f56 passed.

At `--rate 560000`, 1f7e783 and bae9dfe both left requests unanswered in 3 of 3 runs. bae9dfe decided fewer, but its run is not comparable:
see `bugs/benchmark-workers-reconnect.md`.

## The first fixes of 0.4.1

`corvane.yaml` in plaintext with phases of 12 s. b0f72e4b and 39a135ce ran alternately on one otherwise idle 32-core virtual machine. Ranges are over the four phases at the peak.

| Build | Steal, mean | Verdict | Completed, thousands/s | Added p50, ms | Added p99, ms | CPU µs a request: gateway; guard; worker |
|---|---|---|---|---|---|---|
| b0f72e4b | 0 to 1% | Pass | 168 to 177 | 32 to 37 | 71 to 115 | 56 to 58; 25 to 29; 21 to 25 |
| 39a135ce | 1 to 2% | Pass | 152 to 177 | 39 to 44 | 78 to 107 | 61 to 63; 22 to 26; 18 to 22 |
| b0f72e4b | 0 to 4% | Pass | 173 to 179 | 34 to 42 | 68 to 99 | 57 to 59; 23 to 27; 19 to 21 |
| 39a135ce | 1 to 2% | Pass | 160 to 172 | 39 to 43 | 87 to 106 | 61 to 63; 22 to 26; 19 to 21 |
| b0f72e4b | 0 | Pass | 176 to 180 | 27 to 29 | 51 to 71 | 56 to 58; 23 to 27; 19 to 21 |
| 39a135ce | 1 to 3%, with a peak of 14% | **P7 failed**: 99.1% in one phase | 166 to 172 | 35 to 42 | 89 to 268 | 60 to 63; 22 to 26; 19 to 21 |

No run missed a floor. **A request costs a gateway about 5 µs more, 8%,** in every run, so the gateways shed about 5% more of the load, and the median rose by about 7 ms. The new build also met more steal.
The increase was not profiled. Its likely causes are the system call that tests a keyless client's socket before its response, and the settlement's reports; those cost 3 to 6% of a gateway at 8,000 requests/s.
[The handshakes' entry](bugs/tls-handshake-collapse.md#at-the-peak) has the runs with TLS.

## All fixes of 0.4.1

`b0f72e4b` and `e9aa6281`, which has the final product code, alternately on an idle guest. Each run is `benchmarks/peak.sh 8 0`, then for the new build the same with `--tls`, and then a tester's script with 2,000 streams on one gateway core.
The summaries omit which rules failed. Ranges are over the four phases at the peak. 0.4.0's generator has no null keys, so its [runs with TLS](tls-peak.md#old-and-new-at-full-size) are elsewhere.

| Build | Steal | Verdict; worst phase, % on time | Missed floors | Completed, thousands/s | Added p50; p99, ms | Gateway µs a request | Streams: first token, ms; gateway and worker µs a token |
|---|---|---|---|---|---|---|---|
| Old | 2 to 11% | Fail; 98.6 | 0 | 117 to 159 | 39 to 52; 103 to 366 | 54 to 57 | 6; 4.4, 5.3 |
| New | 1% | Fail; 99.84 | 0 | 133 to 152 | 36 to 43; 90 to 112 | 61 to 63 | 8; 4.3, 5.0 |
| Old | 0 to 1% | Pass | 0 | 171 to 180 | 29 to 32; 62 to 115 | 55 to 58 | 7; 4.7, 4.7 |
| New | 1 to 8% | Fail; 94.5 | 0 | 124 to 174 | 43 to 55; 84 to 478 | 61 to 64 | 8; 4.4, 5.2 |
| Old | 0 to 2% | Fail; 88.6 | 0 | 150 to 177 | 33 to 41; 80 to 439 | 57 to 60 | 7; 4.3, 4.9 |
| New | 0% | Fail; 99.96 | 0 | 159 to 177 | 38 to 44; 76 to 121 | 59 to 63 | 10; 4.7, 5.3 |
| New, TLS | 1 to 3% | Fail; 97.8 | **23** | 100 to 116 | 45 to 49; 154 to 7,022 | 70 to 74 | |
| New, TLS | 0% | Fail; 98.2 | 0 | 110 to 129 | 34 to 43; 106 to 380 | 67 to 69 | |
| New, TLS | 0% | Fail; 98.9 | 0 | 113 to 133 | 35 to 42; 136 to 333 | 68 to 73 | |

**A request costs a gateway about 6 µs more, a tenth, and the median is about 7 ms higher. The new build passed no plaintext run,** where `ea4a9b7a`, before the watermark's sync, had passed two of three on another guest.
The sync may be the cause; these runs cannot tell. The periodic Ack of streams has no visible cost.

In the same runs, the tester's script of an election under 5,000 requests a second with TLS had no late request in three of three. With 0.4.0 its generator fell 1.3 to 5.8 s behind in all three.

### With 640 gateways

`shards/tenfold-nodes.yaml` with `--generator-nice -10`, alternately on an idle guest, whose one disk has all nine guards' logs and watermarks. No run missed a floor. 0.4.0's checker has no rule `late_decision`.

| Build | Routing | Passes | On time, worst phase, % | Late decisions | Commit p50, ms |
|---|---|---|---|---|---|
| `b0f72e4b` | Steered; unsteered | 3 of 3; 3 of 3 | 100 in all | Not checked | |
| `e9aa6281` | Steered | **0 of 3** | 99.94, 99.94, 99.94 | 0, 1, 6 | |
| `e9aa6281` | Unsteered | **0 of 3** | 99.98, 100, 99.98 | 96, 83, 106 | |
| `4821fb95`, before the watermark's sync | Steered | 0 of 3 | 100, 100, 100 | 46, 2, 2 | 1.1 to 1.2 |
| `2e9d1316`, with it | Steered | 0 of 3 | 99.87, 99.99, and 99.68 at 10% steal | 3, 7, 651 | 1.8 to 2.5, and up to 7.4 with steal |

**The watermark's sync doubles the commit, and causes these missed deadlines:** the longest stall in the steady phase rose from 67 to 85 ms to 170 to 387. It stays, because the bug that it fixes loses confirmed data.
Separate disks were not measured. The late decisions occur without it too, and were not traced.
