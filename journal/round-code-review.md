# Code review of the changes since 7300bbd

A model that wrote none of the code looked for logic that is written twice, and for mechanisms that outlived their replacement.
The product was frozen, so it changed only what cannot alter behaviour.

## Method and its limits

The change adds about 50,000 lines of Go outside tests, and deletes 17,000. The review did not read them all. It read the function names of most
new files, the gateway's overload control, the worker's migration, and the candidates from these searches:

- `deadcode ./cmd/... ./benchmarks/...`, which listed three functions that only tests and experiments call, and `deadcode -test ./...`, which listed none;
- runs of six or more equal lines (the 200 longest of 412 pairs, most of them in tests, import lists and field lists);
- functions with the same syntax tree, or the same name in two packages;
- identifiers that occur once, fields that are never read, and frame types with fewer than two uses;
- comments that name a missing identifier or file.

The searches for unused names compare text, so they miss an unused member whose name another type uses. None finds the same logic in a different form.

## Lines by package

The product grew by 29%. Of the large packages, only `worker` and `guard/dispatch` shrank. Lines include comments and blank lines, and exclude tests, their support packages and the generated `api/`.
Paths are under `internal/`, and a row of two components includes the packages below it.

| Package | 7300bbd | Now | Change |
|---|---:|---:|---:|
| `worker/backend` | 7,346 | 9,031 | +1,685 |
| `storage/audit` | 6,347 | 8,899 | +2,552 |
| `gateway/lifecycle` | 5,249 | 8,379 | +3,130 |
| `tools/bench` | 5,440 | 6,417 | +977 |
| `guard/admin` | 3,882 | 6,369 | +2,487 |
| `tools/checker` | 4,910 | 6,071 | +1,161 |
| `guard` | 4,817 | 5,177 | +360 |
| `guard/dispatch` | 5,208 | 5,084 | -124 |
| `guard/shard` | 3,719 | 4,964 | +1,245 |
| `storage/replication` | 4,552 | 4,645 | +93 |
| `cli` | 3,676 | 4,542 | +866 |
| `gateway` | 3,253 | 4,342 | +1,089 |
| `gateway/httpserver` | 3,583 | 3,739 | +156 |
| `worker/core` | 2,956 | 3,735 | +779 |
| `storage/wal` | 3,623 | 3,660 | +37 |
| `guard/control` | 2,214 | 3,555 | +1,341 |
| `storage/catalog` | 1,595 | 3,554 | +1,959 |
| `net/protocol` | 2,268 | 2,954 | +686 |
| `storage/requestid` | 2,211 | 2,259 | +48 |
| `guard/routing` | 1,502 | 1,857 | +355 |
| `worker` | 2,132 | 1,836 | -296 |
| `worker/simulator` | 702 | 1,767 | +1,065 |
| `net/eventloop` | 1,445 | 1,715 | +270 |
| `net/transport` | 1,120 | 1,568 | +448 |
| `storage/ledgerstate` | 816 | 1,404 | +588 |
| `tools/devcluster` | 1,212 | 1,367 | +155 |
| `guard/stats` | 771 | 1,236 | +465 |
| `worker/translation` | 0 | 1,026 | +1,026 |
| 42 packages under 1,000 lines | 9,143 | 12,679 | +3,536 |
| **Total** | 95,692 | 123,831 | +28,139 |
| Total without `tools/` | 83,869 | 109,691 | +25,822 |

```sh
git grep -c '' "$REVISION" -- 'cmd/*.go' 'internal/*.go' ':!*_test.go' ':!internal/testing' ':!*test/*' |
  awk -F: '{ n = split($2, p, "/"); lines[p[1] "/" p[2] (n > 3 ? "/" p[3] : "")] += $3 }
    END { for (name in lines) print lines[name], name }' | sort -rn
```

## Removed

| What | Why |
|---|---|
| `lifecycle.Machine.GetOutputDelay` | No caller since the split of `Machine` |
| `transport.Conn.PeerLineage` | Written, never read |
| `wal.openReader` | Only tests call it, so it moved to them |
| `sleep` in `worker/backend` | A copy of `wait.Sleep` |
| `audit.appendString` and `executionlog.AppendJSONString` | Identical. Both are now `jsonencode.AppendString`, with one fuzz target that has the seeds of both and the stricter assertion |
| A comment's reference to `prepareLlamaCppStream` | That function is gone |

## Duplicates that remain

| Logic | Locations | Why it remains |
|---|---|---|
| Appending a JSON string | `base/jsonencode`; `gjson.AppendJSONString` in `gateway/errors.go` and `worker/translation` | They escape some characters differently, so a merge changes the bytes of responses or logs |
| JSON without HTML escaping | `encodeJSON` in `worker/backend/json.go` and `schema/copy.go` | Five lines each, with different result types |
| The text of a final assistant message | `getPrefill` in `worker/backend/requestschemas.go` and `worker/translation/request.go` | One reads raw JSON, the other a parsed request. They must agree |
| The check of a response's model | `checkResponseModel` in `worker/backend/adapters.go` and `servedmodel.go` | The loop is the same, but the comparison and the error differ |
| A prompt's predicted time | `guard/dispatch/prompts.go`, `worker/core/promptbudget.go`, `worker/backend/prefill.go` | A constant at the leader, a trained table in the worker, and a probe's timing. One estimate would change placement |
| Max-min division | `division.fill` in `guard/control/allotments.go`; `divideTotal` in `guard/shard/credit.go` | Weighted fractions in one, integers with spare credit in the other |
| A target delay from the shortest deadline | `gateway/lifecycle/headroom.go`, `guard/shard/credit.go` | The same three constant names, with values tuned separately |
| Token buckets | `trusted/admission/bucket.go`, `gateway/lifecycle/limits.go`, `worker/core/progress.go`, `tools/checker/deadline.go` | A few lines each, with different clocks. The checker's must be independent |
| Sums of bills and counts | `ScanUsage` and `ComputeReport`, beside the rollups of `ComputeUsage` and `ComputeSLAReport` (`storage/audit`) | `audit replay` needs a sum that uses no rollup, and `report` reads each entry |
| A non-blocking send on a channel | `notifyChannel` in `guard` and `guard/shardhost`, and seven times inline | A four-line idiom |
| `divideRoundingUp` | `tools/devcluster/options.go`, `worker/simulator/batching/config.go` | One line |
| The learner's client | `experiments/learnerhop/client` repeats parts of `learner/client` | It preserves the replaced blocking design |

## Mechanisms that remain

| Mechanism | Location | Why it remains |
|---|---|---|
| Results in the gob files of 0.3.0 and 0.3.1, and `--import-results` | `worker/migration.go` | Stored data of releases must open |
| Three flags for the rules of earlier entries | `storage/record/entry.go`, `trusted/ledger` | Old logs must replay. `HasOldRules` and `PredatesVersion7` do not say which rules they select |
| Short name tags | `net/protocol/incarnation.go` | Old logs contain them |
| `--learner-budget`, which does nothing | `cli/guard.go` | Without it, a released command line would fail |
| A saved cache beside the result log and store | `worker/savedcache.go` | A third way to write results, for fetched ones at a graceful restart. Without it they would not survive one |
| Five limits on a gateway's attempts | `gate.go`, `attempts_quota.go`, `attempts_credit.go`, `headroom.go` and `congestion.go` in `gateway/lifecycle` | Each has its own signal. Whether one makes another redundant needs overload measurements with each disabled, which this review did not make |
| Exported functions that no command calls | `catalog.NewList`, `record.NewPlans`, `admin.Client.SetWorkerDrained`, `replication.Group.SealSegment` | Tests or experiments in other packages call them |

## Structure and names

- `lifecycle.Machine` has 34 methods and `Request` 34 fields. The largest types are now `backend.Backend` (125 methods), `core.Host` (111), `guard.Node` (82) and
  `httpserver.Conn` (75), and `core.Job` (49 fields) and `dispatch.Job` (47). They are the next to split.
- *Credit* has three meanings: the reversal of a bill (`storage/record/credit.go`), a session's flow control (`guard/shard/credit.go`), and time for prompts (`worker/core/promptbudget.go`).
- *Prefill* has two: the processing of a prompt, and a final assistant message that the model continues.
- *Window* has two: a second of a contract, and a limit on unanswered data (`gateway/lifecycle/window.go`, `congestion.go`).
- `worker/results.go` opens stores, runs their operations, recovers logs and sweeps the data directory. `net/protocol/session.go`, the longest file, has 676 lines.
- About 100 private functions in new files are named by a bare verb, such as `add`, `expire` or `take`.

These were left because renames and splits across packages would have followed the last independent check.
