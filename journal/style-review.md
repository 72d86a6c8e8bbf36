# Review of structure and style

A model that wrote none of the code reviewed it. It read the ledger's rules, admission and about half of the docs. It searched the rest
with a duplicate detector, `deadcode`, lists of all function and type names, and scripts that compare the docs' links, flag names and
metric names with the code. It did not read every file.
Another such model read nearly all changes to the Go code from `fc2f106` to `963f09e`, and ran the detector and `deadcode` again. Its verdicts on tests are in
[test-changes-review.md](test-changes-review.md). Only changes that keep the product's behaviour were made.

## Answers

| Question | Answer |
|---|---|
| Is the trusted core small? | Yes: 1,088 lines in `ledger` and `admission`, without tests, up from 936. It also relies on `record`, `requestid`, `catalog`, `protocol`, `codec` and `prefetch`, which has assembly but changes no state |
| Is it free of the learner? | Yes. No learner or scheduler package is among its transitive imports, and a test checks the direct ones. It stores one flag, `LearnerFallback`, which no rule reads |
| Does each package and file have one job? | Yes by their names and package comments, except as listed below. No Go file that is not generated exceeds 430 lines |
| Is logic written twice? | Yes: see both tables. The detector found almost only imports, field lists and `experiments/pebblearchive`. Equal function names found more |
| Is there dead code? | No function is unreachable when tests count as roots |
| Is there diary in comments? | A search for its usual phrases found none |

## Fixed

| Finding | Fix |
|---|---|
| The guard and the audit reader each derived a group's directory name | `protocol.GetGroupName` |
| The simulation copied nine timing constants of the guard process | It uses the guard's own |
| The gateway and the worker each defined the limit of `--coalesce-interval` | `eventloop.MaxInterval` |
| Five copies of `getCPUTime` | `cputime.Get` |
| Two polling loops and two allocators of free ports in tests | `testsupport.WaitUntil` and `testsupport.FindFreeAddresses` |
| Three equal `TestMain` bodies, and a `go build` for each cluster of the gateway's tests | `clitest.RunCommandOrTests` |
| Only tests called `audit.OpenDirectories` | Removed |
| Everyday words in names: victim, witness, judge, heard, note, screen | Renamed |
| The simulation had its own copy of the guard's routing, handover, step pacing and the worker's choice of a guard | Both use `guard/routing`, `control.Sequencer`, `shard.Pipeline`, `clock.GuardClock` and `worker/guardlink` |
| Four quantile functions with three rounding rules | `quantile.Get` |
| A stray execution trace was committed, because the documented `-trace` is also a flag of `go test` | Removed; the command has `-args` |
| Of the switches that are off by default, only `--backend-priority` gave its reason and journal entry | Comments, and [switches.md](switches.md) |

## Open

| Finding | Why it stays |
|---|---|
| The simulation still has its own timers, peer pings and connections for Stops, and a single stage for each shard step | They are the I/O that it replaces. The overlap of the real stages is tested only by real clusters, and CI does not use the race detector. One 30 s run of a `-race` build with five faults reported no race |
| `internal/guard` holds the process, its connections, and the hosts of control and of shards. `guard/routing` holds routing, handover, catalog history and Raft tuning | Each file has one job; the packages are divided by whether they do I/O |
| Two intrusive doubly linked lists: `gateway/lifecycle/request.go`, `worker/core/job.go` | On the request path, so a generic list needs a benchmark |
| Six heaps: `dispatch/heap.go`, `worker/timerheap` and `simulation/loop.go` sift by themselves; `bench/generator`, `bench/workload` and the Raft core's simulator use `container/heap` | One heap could order equal keys differently, which changes seeded runs |
| `transport/socket.go` and `gateway/httpserver/socket.go` both write without blocking and drain the rest on a goroutine | Their limits and deadlines differ, and both are on the request path |
| `bench/generator` has its own epoll and portable pollers beside `eventloop` | A change alters the generator's timing, on which all measured figures depend |
| Two log-linear histograms (`guard/stats`, `benchmarks/internal/measure`) | One would move reported figures |
| `httpserver` states when a connection is ready for its next request twice, in `waitForRequest` and `isReadyForRequest` | One blocks and the other runs on the event loop |
| `Snapshot.Code` in the ledger has separate branches to encode and decode closed tickets, unlike every other `Code` | It saves a copy of the table. The ledger's tests restore what they encode |
| Three packages write out the same multiplicative hash constant | Their inputs differ, and the checker shares no logic with the product on purpose |
| `atomicfile`, `wal` and `requestid/archive` each sync a directory | They use different file system interfaces, and durability depends on them |
| The other allocators of free ports and `waitUntil` loops | Those in the product and the benchmarks return errors, each with its own exit conditions. The worker's tests only wrap `require.Eventually`, and the simulation's loop runs on simulated time. `test/blackbox` shares no code on purpose |
| `ledger/prefetch.go` and `ledger/index.go` are 128 lines of optimization inside the trusted core | They read its private tables |
| `admission/bucket.go` evaluates the token bucket in arrival order, with a second path for a bucket that is far from empty. It is the most intricate file of the trusted core | It decides only which requests conform, never a count. Without the second path a decision cost 17 ns with 3 gateways, about 250 ns with 64 and 1,270 ns with 640, measured in isolation on shared cores |
| Accessors mix Go's convention (`Catalog`, `Status`) with verb and noun (`GetCatalog`, `GetStatus`). Fields in `replication/core` and `shard/session.go` still say `heard`. The gateway's `home` and the scheduler's `rigid` are this project's own terms | Cosmetic, and a rename touches most packages |
| Measured figures stand in `storage.md`, `bench.md`, `learner.md`, `audit.md` and `dashboard.md` as well as in `performance.md` and `failures.md`. Failover has two tables: of commits in `storage.md`, and of requests in `failures.md` | Each describes its own page's component |
