# What the fixes of 0.3.1 cost together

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
