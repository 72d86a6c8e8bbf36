# The baseline: v0.1.0

Commit `ccf7eb64d1c9f6b85892b516bdea03f1f28efe20`. Later versions are measured against it with:

    go build -o bin/floorguard ./cmd/floorguard
    bin/floorguard bench --scenario scenarios/corvane-20k.yaml

22,500 requests/s, 400 tenants, 64 gateway processes, 256 simulated workers in 8 processes, on a 32-core AMD EPYC virtual
machine that ran nothing else. Figures are those of the `peak` phase.

| Run | vCPU wait on the host | Verdict | Missed floors | Added p50 / p99, ms | CPU µs a request: gateway, guards, worker |
|---|---|---|---|---|---|
| 1 | 205 s | Fail: P7, 96.85% on time in that phase | 0 | 22.3 / 317.6 | 472, 183, 84 |
| 2 | 35 s | Pass | 0 | 14.3 / 67.6 | 483, 206, 72 |
| 3 | 249 s | Fail: P8, p50 27.8 ms against 25.8 ms | 0 | 18.5 / 161.2 | 486, 192, 80 |

P1 to P6 and P9 held in all three. The two failures coincide with the host withholding CPU. The version uses about 18 of
the 32 cores at this rate, so it has little margin: at 350 requests/s a gateway, nothing batches, and wake-ups dominate.

On a machine with a load average of 80 from other work, the same scenario was void (the generator lagged by seconds) and
missed 41 tenant-seconds.

## At the full peak, beside 0.3.1

Each version's own `corvane.yaml` with phases of 12 s, alternately on one idle 32-core machine.

| Version | Steal | Verdicts | Completed in a second of the peak | Generators' lag | Host CPU time |
|---|---|---|---|---|---|
| `ccf7eb6` | 1.6%, 0.1%, 0.1% | Three failed | 16,000 to 105,000 | 3 to 11 s within 24 s, so the offered load was not the scenario's | 2,000 to 3,030 s |
| `7300bbd` | 0.6%, 0.1%, 1.9% | Passed, passed, failed | 168,000 to 188,000 | Up to 31 ms | 1,570 to 1,600 s |
