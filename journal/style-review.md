# Review of structure and style

A model that wrote none of the code reviewed it. It read the ledger's rules, admission and about half of the docs. It searched the rest
with a duplicate detector, `deadcode`, lists of all function and type names, and scripts that compare the docs' links, flag names and
metric names with the code. It did not read every file.
Another such model read nearly all changes to the Go code from `fc2f106` to `963f09e`, and ran the detector and `deadcode` again. Its verdicts on tests are in
[test-changes-review.md](test-changes-review.md). Only changes that keep the product's behaviour were made.
A third started at `0eddafe`. It read a list of all words in identifiers, worked through the open findings, ran the race detector, and used the product from
the docs with files as people save them.
A fourth read most changes to the request path, replication and the clocks from `598cc12` to `6117d3b`; [review-of-risky-changes.md](review-of-risky-changes.md) has its findings on correctness.

## Answers

| Question | Answer |
|---|---|
| Is the trusted core small? | Yes, but growing: 1,144 lines in `ledger` and `admission`, without tests, after 936 and 1,088. It also relies on `record`, `requestid`, `catalog`, `protocol`, `codec` and `prefetch`, which has assembly but changes no state |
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
| Everyday words in names: home, rigid, heard, crowded, tally, hostile, planted, stranded, clump, relapse and a few more | Renamed. Older journal entries keep them: a home is a preferred relay, and a rigid worker is non-preemptive |
| Accessors mixed `Catalog` and `GetCatalog` | All have a verb, except conversions (`Time.Window`, `ShardID.Group`) and names that the standard library sets (`Now`, `Len`, `Bytes`) |
| 17 sleeps on a context and 5 polling loops | `wait.Sleep`, `wait.Until` and `wait.Retry` |
| Three heaps of timed events, in both simulations and the generator | `eventqueue`. The simulations already broke ties by insertion, so their order is the same |
| Four HTTP clients of the operations endpoints | `ops.Call` |
| Four directory syncs | `atomicfile.SyncDirectory` |
| Three parsers of `/proc` in the benchmarks | `procfs` |
| Two exported methods without a caller. `deadcode` had missed them | Removed. Counting each name's occurrences found them |
| `storage.md` had a second, older table of failovers | Removed; it is in [failover.md](failover.md) |
| CI did not use the race detector, and a race in a node that a test starts would not have failed the test | `make race`; see below |
| A trace was refused for its column order, an extra column, `44.0` or an ISO time, with a `strconv` error | Columns are found by name, and an error names the line, the column and the value |
| `apply tenants.yaml` gave "unknown command"; a misspelled model gave only "capacity of 0"; a non-breaking space gave "must be a mapping" | Each names its cause |
| After `go run`, the `status` command that `dev` prints was not on `PATH` | It prints the running program's path |
| The audit commands did not find guards that had replaced the configured ones, because the member count was the same | They ask the named members whenever no leader has answered |
| `TestOfficialSDKs` needed a learner's refusal within 2 ms. It failed in a race build, and its cleanup then waited for a held request | The refusal now comes from a full queue |

## Data races

| Run with `-race` | Result |
|---|---|
| The tests of `cmd` and of all `internal` packages but seven deterministic ones, at `71dc8f3` | No race. 17 minutes on 9 shared cores, so CI runs only 13 packages |
| Five fault scenarios, shortly after `4bde582` | No race |
| Four scenarios at `0f3ddc8`, with the shard's helper goroutine used for every step of two items or more | **One race**, in `quickstart` only: `Tick` copied a whole queued job while the leader wrote its `Index`. The copy was discarded. Fixed, with a test |
| Seven scenarios at `a72b6b0` and six at `05c0a0d`, likewise | No race |
| 340 seeds of the simulation at `6117d3b`, with a helper goroutine for every step | No race and no violation; the same seed gave the same trace |

The helper's own test had not found that race: it needs a job that becomes the head of a queue in the step in which the scheduler refreshes.
At the loads that a race build can serve, the helper's real threshold is rarely reached, so it was lowered for these runs.

## Following one request, before 0.3.0

A fifth reviewer started from the README, and followed a request with `docs/architecture.md` alone. Every file and metric that the page named
existed, and the eleven steps matched the code's order. It could name the enforcing file for P1 to P6 and P9, but for P7 and P8 only a package. The page misled it here:

| The page said | The code |
|---|---|
| `gateway/handler.go` stamps the arrival | It only measures the wait in the socket. `Submit` in `lifecycle/tickets.go` stamps |
| Nothing about the gateway's own refusals, in the steps | `budget.go` and `lifecycle/shedding.go` can end a request before any guard sees it |
| Step 6 is in `trusted/ledger/apply.go` | Its order, scheduler before or after the ledger, is in `guard/shard/decide.go` |
| `worker/core/messages.go` starts an assignment at most once | It asks `trusted/startcheck` |
| The ledger bills | It checks the bill. `worker/core/delivery.go` decides whether a cancellation is billed |
| 21,900 lines must be right for P1 to P6 | About 25,700. The gateway's lifecycle and the worker's core had 5,600 lines, not 3,900. The guard's hosts, which do the archive lookup, and the gateway's handler and budget were not counted |

The page is corrected. The rules have 1,026 lines, but what they rest on has grown since the 18,500 lines of `05e2e58`.

Counted by one script over the syntax trees, without tests. The request path is the gateway, guard, worker, rules, replication, event loop and protocol.

| | `05e2e58` | Before this review | After |
|---|---|---|---|
| Assignments in `if` or `switch` headers, errors and declarations aside | 269 | 13 | 0 |
| Assignments of three or more values | 201 | 45 | 1, in `test/blackbox` |
| Lines over 120 columns | 1,263 | 230 | Only in `test/`; `lll` enforces it |
| Float literals outside constants, request path | 43 | 36 | 16: units, rounding, histogram buckets and one named table |
| Named numeric constants, request path | 453 | 593 | 615 |
| Methods of `lifecycle.Machine` | 101 | 126 | 66, with 36 in `WorkerClient` and 26 in `GuardClient` |
| Methods of `core.Node`, `shard.Leader`, `dispatch.Scheduler` | 89, 73, 51 | 94, 73, 53 | The same |

`Machine` could be split because each part called the rest in only four ways. Embedding the parts would have changed no caller, but would have kept one method set.
The split adds no heap allocation according to the compiler's escape analysis; it was not timed. The same dependency listing shows no such boundary in `core.Node` or
`shard.Leader`: their largest files call into five to seven others, and share their fields. They were left whole, as was `Scheduler`.

| Older entries say | The code now says |
|---|---|
| `Verdict` | `lifecycle.EndReason`, `dispatch.SubmitResult`, `protocol.HealthState`. Only the checker has verdicts |
| Probe | Only a health request. Otherwise a trial job, an echo, a pending key or a cross-tenant attempt |
| Hold, withheld | A hold is an attempt's attachment to a ticket. Messages and tickets that wait are deferred |
| Slot, window | A worker's slot and a second, apart from HTTP/2's flow control windows. Tables have entries or buckets |
| Debt, probation, foreign, evidence | `excessSlotSeconds`, `recoveryDelay`, `otherShard`, `runData`. Stored values such as `probation` and `foreign_access` are unchanged |

The duplicate detector reported 129 pairs in the changes since `18359af`. Outside tests, the identical ones are imports, field lists and eight lines that open an admin client. Of those alike only in shape, one was read. None was merged.

## Open after the earlier reviews

| Finding | Why it stays |
|---|---|
| The simulation still has its own timers, peer pings and connections for Stops, and a single stage for each shard step | They are the I/O that it replaces. The overlap of the real stages is tested only by real clusters |
| `internal/guard` holds the process, its connections, and the hosts of control and of shards. `guard/routing` holds routing, handover, catalog history and Raft tuning | Each file has one job; the packages are divided by whether they do I/O |
| Two intrusive doubly linked lists: `gateway/lifecycle/request.go`, `worker/core/job.go` | Each is about 20 lines. A generic list needs an indirect call to reach the links, on the request path, and would save few lines |
| `dispatch/heap.go` and `worker/timerheap` are both intrusive heaps, and `bench/workload` uses `container/heap` | Their arities differ, so one heap would order equal keys differently. That changes seeded runs, and the workload of every scenario |
| `transport/socket.go` and `gateway/httpserver/socket.go` both write without blocking and drain the rest on a goroutine | Only the loop of 15 lines is alike. One collects output until a flush; the other writes at once, charges an account and has a deadline |
| `bench/generator` has its own epoll and portable pollers beside `eventloop` | A change alters the generator's timing, on which all measured figures depend |
| Two log-linear histograms (`guard/stats`, `benchmarks/internal/measure`) | Their resolutions differ (25% and 3%), and the first one's buckets are part of the admin API |
| `httpserver` states when a connection is ready for its next request twice, in `waitForRequest` and `isReadyForRequest` | One blocks and the other runs on the event loop |
| `Snapshot.Code` in the ledger has separate branches to encode and decode closed tickets, unlike every other `Code` | It saves a copy of the table. The ledger's tests restore what they encode |
| Three packages write out the same multiplicative hash constant | Their inputs differ, and the checker shares no logic with the product on purpose |
| Three allocators of free ports, and a few `waitUntil` loops | `dev` reserves blocks of ports, the benchmarks avoid the ephemeral range, and tests take any. The loops also watch processes, or run on simulated time. `test/blackbox` shares no code on purpose |
| `ledger/prefetch.go` and `ledger/index.go` are 146 lines of optimization inside the trusted core, and `PrepareClone` touches memory in advance | They read its private tables |
| `Admitter` counts verdicts that are not yet logged, so that a section can be admitted before the scheduler answers. Its caller must log them in order and call `ClearUnlogged` | The ledger checks each decision again from its own counts, so a mistake voids a decision and overcommits nothing |
| Three estimates of a job's execution time: `dispatch/costmodel.go`, and `tokenTimes` and `jobDurations` in `worker/core` | They have different inputs: one shard's completions, tokens as they appear, and all shards' completions on one worker |
| `shard.Config.SectionItems` exists only for tests | The simulation's steps are too small to have several sections otherwise |
| A flow gets twice its burst of slots for one deadline after any two of its requests arrive out of order. With many gateways that is probably always | Read from the code, not measured. The allowance stays bounded |
| `admission/bucket.go` evaluates the token bucket in arrival order, with a second path for a bucket that is far from empty. It is the most intricate file of the trusted core | It decides only which requests conform, never a count. Without the second path a decision cost 17 ns with 3 gateways, about 250 ns with 64 and 1,270 ns with 640, measured in isolation on shared cores |
| Measured figures stand in `storage.md`, `bench.md`, `learner.md`, `audit.md` and `dashboard.md` as well as in `performance.md` and `failures.md`. | Each describes its own page's component |
