# Review of structure and style

A model that wrote none of the code reviewed it. It read the ledger's rules, admission and about half of the docs. It searched the rest
with a duplicate detector, `deadcode`, lists of all function and type names, and scripts that compare the docs' links, flag names and
metric names with the code. It did not read every file. Only changes that keep the product's behaviour were made.

## Answers

| Question | Answer |
|---|---|
| Is the trusted core small? | Yes: 936 lines in `ledger` and `admission`, without tests. It also relies on `record`, `requestid`, `catalog`, `protocol` and `codec` |
| Is it free of the learner? | Yes. No learner or scheduler package is among its transitive imports, and a test checks the direct ones. It stores one flag, `LearnerFallback`, which no rule reads |
| Does each package and file have one job? | Yes by their names and package comments, except as listed below. No Go file that is not generated exceeds 410 lines |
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
| Of the switches that are off by default, only `--backend-priority` gave its reason and journal entry | Comments, and [switches.md](switches.md) |

## Open

| Finding | Why it stays |
|---|---|
| The simulation rewrites the guard process's routing, relaying and supervision in `simulation/guard*.go`, so it does not test that code. It still has its own step pacing, redial delays and worker backoff; its steps are at least 2 ms apart, and the guard's 1.5 ms | The largest duplicate. The fix is to extract a deterministic router from `internal/guard`, which can change behaviour |
| `internal/guard` holds the process, the router, and the hosts of control and of shards | The same extraction |
| Three intrusive doubly linked lists: `gateway/lifecycle/request.go`, `guard/shard/ticket.go`, `worker/core/job.go` | On the request path, so a generic list needs a benchmark |
| Six heaps: `dispatch/heap.go` and `simulation/loop.go` sift by themselves; `worker/timerheap`, `bench/generator`, `bench/workload` and the Raft core's simulator use `container/heap` | One heap could order equal keys differently, which changes seeded runs |
| `transport/socket.go` and `gateway/httpserver/socket.go` both write without blocking and drain the rest on a goroutine | Their limits and deadlines differ, and both are on the request path |
| `bench/generator` has its own epoll and portable pollers beside `eventloop` | A change alters the generator's timing, on which all measured figures depend |
| Two log-linear histograms (`guard/stats`, `benchmarks/internal/measure`), and four quantile functions over sorted samples with three rounding rules | One rule would move reported figures |
| `atomicfile`, `wal` and `requestid/archive` each sync a directory | They use different file system interfaces, and durability depends on them |
| The other allocators of free ports and `waitUntil` loops | Those in the product and the benchmarks return errors, each with its own exit conditions. The worker's tests only wrap `require.Eventually`, and the simulation's loop runs on simulated time. `test/blackbox` shares no code on purpose |
| `ledger/prefetch.go` and `ledger/index.go` are 77 lines of optimization inside the trusted core | They read its private tables |
| Accessors mix Go's convention (`Catalog`, `Status`) with verb and noun (`GetCatalog`, `GetStatus`), a few comments still say "judge" or "hear", and `control/workers.go` has maps named `heard` | Cosmetic, and a rename touches most packages |
| Measured figures stand in `storage.md`, `bench.md`, `learner.md`, `audit.md` and `dashboard.md` as well as in `performance.md` and `failures.md`. Failover has two tables: of commits in `storage.md`, and of requests in `failures.md` | Each describes its own page's component |
| `performance.md` quotes the learner's gain on an earlier build | It is history, but also the page's only evidence of the spread between runs |
