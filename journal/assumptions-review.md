# Review of assumptions about libraries and protocols

A model that wrote none of the code read it against the source of etcd's raft 3.7.0, Pebble 2.1.7, fasthttp 1.80.0 and Go 1.26,
and against model servers' documentation and issues. Each fix has a test that failed before it.
A second model read the HTTP server, the event loop, the backend and the Raft core's changes since `fc2f106` in the same way, at `0eddafe`.

## Wrong assumptions

| Assumption | Fact | Effect | Fix |
|---|---|---|---|
| Unknown body fields concern only their request | `request_id` (vLLM, issue 10583) and `rid` (SGLang, pull request 19035) are keys for the whole server; `id_slot` selects a llama.cpp slot | P9: tenants could collide, which crashes some releases. Not run against vLLM or SGLang | The worker removes them |
| `max_tokens` × `n` bounds the output | llama.cpp prefers `n_predict`: a real server produced 20 tokens for `max_tokens` 2. `best_of` and a list of prompts multiply the sequences | A request above `max_request_tokens` was assured, and was scheduled as short | The gateway counts the sequences; the worker removes `n_predict` and `n_cmpl` |
| Every 4xx concerns the tenant | A 401 refuses the worker's key, and `/health` needs none | Tenants got 401 for a valid key, and the worker kept its capacity | 401 is `worker_error`, and fails a probe |
| A response with `Keep-Alive` leaves its connection open | llama.cpp closes it after every stream | `TestLlamaServerResponses` failed once with EOF, and then passed 60 times; that this was the cause is inferred | A stream's request has `Connection: close` |
| A request's context bounds its dial | net/http detaches the dial from it | Each health check of a hung HTTPS server leaked a connection | TCP and TLS timeouts |
| Any line before the empty one is a trailer | After `0\r\n` or `0\r\n\n` those lines are the next request's header | The next request on the connection lost its header, and its body was parsed as a request | 400 and a close |
| fasthttp refuses every transfer coding but `chunked` | It accepts and drops `identity` | The body was parsed as a request | 400 and a close |
| A request target starts with `/` | RFC 9112 requires a server to accept the absolute form, and fasthttp's header passes it on unchanged | 404 for a client that treats the gateway as a proxy | The gateway takes its path |
| The audit client's context bounds its dial | As for the backend, it does not | A dial to a paused guard stayed open until the command ended | TCP and TLS timeouts |

## Assumptions that hold

These were checked by reading only.

| Library | Checked |
|---|---|
| raft | Votes and acknowledgements, the leader's own included, arrive as `Responses` and wait for the write. Reporting entries as stable early affects only when they are applied. Proposals are cloned, an empty one is never dropped, and unknown entry types pass through. A membership change is never replaced silently, because an epoch begins after `pendingConfIndex` is applied. The commit index shares a frame with the entries, so a restart cannot fall two memberships behind. The placeholder voter never lowers a quorum. A snapshot at or below the commit index is ignored. `MemoryStorage` never overwrites a slice that it has returned |
| raft, with paced appends | An append's `Index` and entries show whether it continues the held ones, and a gap means that the library has gone back. Dropping an empty append delays only a commit index, which each heartbeat repeats. A heartbeat response without a context, as sent for a resignation, confirms no read |
| zstd | `EncodeAll` takes one of `WithEncoderConcurrency` encoders and waits if none is free |
| Mapped files | `SetPanicOnFault` holds for one goroutine, and the lookup that sets it starts none |
| fasthttp on the event loop | It parses a buffered header without a read. A buffered body is below the size from which reads are throttled, so the handler does not sleep |
| Pebble | The product uses only `vfs`. `SyncData` is `fdatasync`; `List` is unsorted and the log sorts it; `OpenReadWrite` creates a missing file, which the watermark needs |
| fasthttp | It refuses two lengths, two codings and a coding in HTTP/1.0, and closes after a length with a coding. Header values are copies, and each read resets them |
| net/http | A POST without `GetBody` is never resent. The admin client's own retries name the shard ID or the key's hash |
| crypto/tls | A temporary error keeps a partial record; handshakes, which cannot resume, run on a goroutine. Roles are checked in `VerifyConnection`, which every handshake runs |
| Buffers | The gateway's response, the worker's queued body and stream, and Raft messages are copied before the read buffer is reused |
| OpenAI streams | A stream succeeds only at `[DONE]`; an error event or `error` object fails it |

## Not fixed

- `vfs.File.Write` may modify its argument, and the log's writer passes large slices through. Only Pebble's in-memory file does so, in race builds.
- With `--backend-stream-unary`, a server that reports a tenant's mistake inside a stream gives `worker_error`, where its unary call gave a 4xx. Not run.
- The worker removes known fields. Another server extension passes through, and tenants of one server share its prefix cache.
- A wrong `--backend-model` gives tenants the server's 404, which cannot be told from an unsupported endpoint.

## Changes to fault tests and checkers

| Change | Verdict |
|---|---|
| fe36f7e: an in-floor refusal is judged by its rank | **Confirmed.** The rank is an upper bound, so the rule covers each refusal that is certainly in-floor, as the promise defines it |
| ba49c47: the 5 s rule | **Confirmed, stricter.** It covers every assignment to the lost worker, and only an execution on a live worker extends the bound |
| ba49c47: `decision_timeout` counts from the connection | **Weaker as made:** nothing bounded the connect time, which a full accept queue causes. A new rule bounds it. The sum may still exceed the old limit, and the late answers on separate machines stay unexplained |
| 973df1b: later restarts in `majority-lost-for-minutes` | **Confirmed.** Both nodes still die and restart without a majority, under the same checks. A new process now waits 11 s for a majority, not 51 or 81 s |
| 9655e22: majorities by group | **Confirmed, stricter.** Each excused period is a subset of the old one |
| 3007e50: each refusal is an offer; more requests count as on a failing machine | **Confirmed.** The first is stricter. The second excludes more, but only what P7 leaves out, and the report counts it |
| 4dedcf5: the guard's order chooses a burst's conforming requests | **Confirmed.** The count is still the checker's, and an exchange is limited to the clock tolerance |
| 0fa3806: `serial` faults | **Confirmed.** The times are the same unless a repair is late, and two lost disks are outside P6. The commit also swaps two faults of `damaged-archive` and lengthens one, without a reason; both still run |
| 54925bd: `busy-machine` from 16,000 to 7,000 requests/s | **Not as strict.** The old load is back as `saturated-machine`; see below |
| 2794599: `max_lag` from 250 to 500 ms in `flood-connections` | **Not as strict.** The flood may arrive more slowly, and the limit also covers the assured tenants' generator. P7's own limits are unchanged. Quote its result with the measured lag |
| 4c8374f and 6460f62: fewer worker processes in `tenfold-nodes` and `corvane` | **Confirmed** for the offered load and the checks, which are unchanged. Results from before and after are not comparable |
| 11edf67: session tests wait for a steady relay | **Confirmed.** Only the setups changed; every assertion remains, and two were added |
| 745bd06: `snapshot received` moves to the replay test | **Confirmed.** It is now required of each guard, after its precondition, and P1 to P6 are checked as before. No test now requires a snapshot transfer after log damage, only that the replica catches up |
| The generator reads a stream's `result_expired` as completed | **Confirmed.** That is the code's documented meaning, and it is still compared with the logged outcome |
| 002115e: the simulation waits for staged clock steps | **Slightly weaker.** The wait is bounded by the same timeout, but floors are no longer offered while cluster time is catching up. The wait has since been removed; see bug 14 in simulation.md |
| 002115e: the simulation tolerates a false shortfall after two guard faults | **Rejected.** The check was right: an outage of the guard must not make healthy workers dead. This is an open violation of P2 (9 of 8,000 seeds, by its author's count), which the test then tolerated. 0b38411 restored the check and removed most cases; see simulation.md |
| 4ae6e81, f938950 and bf2583f: renames and a shared `TestMain` | No rule changed |

`saturated-machine` ran twice at 1fd2e5d on 2 cores, with the generator 10 to 15 s behind. On a disk that other work shared, **P1 failed**
in 6 of 135 tenant-seconds: for about 1.4 s admission stalled on the gateways that were examined, and no election took place. With its files in memory, P1 to P6 held.
That suggests a stall of the one disk under all three guards, but does not prove it. P7 failed in both runs.
