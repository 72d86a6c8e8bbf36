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
