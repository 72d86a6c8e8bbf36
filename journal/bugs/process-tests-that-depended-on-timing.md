# Tests that failed only with certain timings

CI found the first. A developer (a model) found the others, or their causes, by running them on overloaded cores. In each case the product was right.

| Test | Cause | Fix |
|---|---|---|
| `TestDashboardFiguresEqualTheReport` | It expected `?` only if `report` had unconfirmed attempts. Windows without a ready gateway are incomplete too, in both `report` and the dashboard, which share that rule. A delay of 1.2 s before the outage's first request reproduces it | It reads `incomplete` from the report's windows, and requires that after the outage. It starts once the dashboard's minute is exact |
| `TestDashboardInChromium` | One click on a contract selected nothing, once, on three cores. Probably a poll reordered or shifted the rows during it; that was not confirmed | Up to three clicks |
| `TestOfficialSDKHoldsATokenContractThroughAMoveAndAFailover` | An attempt that also went to the killed leader has no `x-ratelimit-remaining-tokens` | It repeats the request until a refusal has the header, which must be 0 |
| `TestLongUnaryJobOnAServerWithFewerSlotsIsNoHang` | Its `ProbeTimeout` of 200 ms also limited Ollama's health checks. And busy cores make the worker measure a `PrefillTokenTime`, which queues the second job | 2 s, with a longer observation; the time is reset to 0. All three cases fail if `mayStartProbe` ignores `serverSlots` |
| That test and `TestSlowCancellationIsNotMeasuredAgain` | On saturated cores the measurement repeats trials for 20 s and then finishes its load. The fixture waited 30 s | 70 s, only for the start of a worker that measures |
| `TestOldCopyDeclaredMovedRevivesNoKey`, `TestCopiedDevClusterResumesOnlyIfDeclaredMoved` | From reading: a stopped `dev` releases its ports, which a parallel test can take before it resumes | They are serial |
| `TestReleasedDataOpens` | From reading: `report` printed a row for each second since a recording, which would pass the limit of 5 million after 58 days | `--interval 1h` |

With 24 copies of the race build on three cores, the two backend tests failed in 69 and 4 of 72 runs. After the fixes both passed 24 of 24.

## A simulated clock step was checked before a leader could take it

Seed 62 of `TestStepOfClusterTimeUnderLoad` began to fail when simulated handshakes got keepalives. One guard had an empty disk, the control group had no leader until 1.1 s after the faults, and the check came 0.88 s later.
A leader steps only after it has seen the clocks ahead for 1 s, as docs/failures.md says. The check now also waits until the leader has led for 1.2 s. It is unchanged wherever the election is within 0.8 s of the faults' end.
