# Two tiers of tests

`make test` took 44 minutes on two cores, and failed on a busy machine, because most of it waited for real processes and checked their time limits.

| Option | Verdict |
|---|---|
| Lists of packages in the Makefile | Chosen. No test changes, and a new package is in the fast tier unless it is listed |
| `testing.Short` or build tags | Not built. They would keep the parser tests of `gateway` and `worker/backend` in the fast tier, but need a mark in each timed test, and compile the SDKs that those packages' tests import |
| Fewer seeds in the simulation | Rejected: it weakens a fault test |

| `make test` on two cores, one run each | Time |
|---|---|
| Empty build cache, busy machine, with the result store's tests | 5 min 57 s |
| Warm build cache, busy machine, after the simulation gained credits and clock steps | 5 min 28 s |
| Warm build cache, idle machine, `GOGC=400` | 4 min 20 s |

`GOGC` was not measured apart from the machine's load. The tier passed in all three runs, and at a load average of about 30 on 32 cores.
The simulation takes 194 s of the last run. With an empty build cache the goal of 5 minutes is missed.

## Seeds

By the end of the round the simulation had eleven scenarios of 300 seeds, and took 6.5 minutes alone on two busy cores. `make test` now runs 60 seeds of each, in 2.3 minutes there, and `.ci/run` passes `SEEDS=300`.
So the option that was rejected above applies only to the local command: CI runs every seed that it ran before.
On two cores of a busy machine, `make test` then took 5 min 33 s in a fresh clone, with compilation, and 4 min 2 s when repeated.

## The time of the process tests

In CI, on 32 cores, `cmd/floorguard` took 930 to 980 s of its 1,200 s, and `test/results` 480 s. A cluster under test uses about half a core.

| Change | Effect, on three cores |
|---|---|
| 24 tests of `cmd/floorguard` without a latency limit or a steady load run in parallel; two that stop `dev` became serial | The serial tests take 324 s, without one timeout of 60 s. Those that moved had taken about 500 s, four at a time |
| `TestReleasedDataOpens` reports by the hour, and checks each recording's flags once | 4 s less for each older recording, and 3 to 5 s less for each backup |
| 13 tests of `test/results`, and the three cases of `TestRetentionExcludesOutages`, run in parallel | About 160 s less in the serial part |
| Both packages run at most 16 tests at once, instead of one for each core | Not measured. It keeps them near their share of ten cores |
| The longest packages start first, and `lint` runs beside `test` | Not measured |
| The timeout is 40 minutes | On two cores the parallel tests alone need over 9 minutes: they use 1,120 s of CPU time |

The estimate for CI is 500 s for `cmd/floorguard`, and 600 s for all process packages, three at a time. The 97 parallel tests passed five at a time on three saturated cores.

A `-parallel` in the Makefile was rejected, because it would override the lower limit of `test/faults`.
Four packages at a time would save about 100 s more, but the fault tests would then have less CPU time.
