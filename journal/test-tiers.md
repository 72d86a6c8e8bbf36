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
