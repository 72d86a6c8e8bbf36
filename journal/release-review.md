# Review of the last changes before 0.4.0

A model that wrote none of the code read the commits from 663c033e to 5384f606, and 9c3715b5, 46ef70d5 and d1e06777.

## Findings

| Finding | Test | Result |
|---|---|---|
| A stream of several prompts now goes to every server in parts. If a later part got 413 or 422, the earlier parts' output was free. A 400 was already billed | `TestStreamedListWhoseLaterPromptIsRefusedIsBilledForItsOutput` | Fixed |
| The tests of `gateway/httpserver` did not compile on macOS | `GOOS=darwin go vet ./...` | Fixed |
| The row on preempted conforming requests was removed, but two cases remain. A contract with a fifth of its floor and one open request of four sequences had 10 of 10 preempted (25 ms commit, floors at 79%). So were 4 requests of a contract whose requests turn long | `TestConformingRequestWiderThanItsConcurrencyIsNotPreempted`, `TestConformingRequestsThatBecomeLongAreNotPreempted` | Known issue |
| An embeddings batch widens its parts only with idle slots. A conforming batch of five inputs is one part on an idle worker, and five in sequence under best-effort load. So the fix of P3 made its latency depend on other tenants | `TestBestEffortJobsAddNoPartsToAConformingBatch` | Known issue |

**The preemptions break the promise.** A request floor states a rate, a burst and sizes. Its concurrency is derived, so these requests are within the stated limits.
A request of one sequence is affected too: in the same scenario with a floor of 1, 3 of 10 were preempted. With a 3 ms commit or floors at 50%, none of any width was.
Protecting them would let small contracts hold other contracts' slots without a bound, so that was not tried.

The batch needs the leader to count its inputs as slots, or its parts to preempt. Neither is a small change.

## Changed tests

None had to be restored.

| Change | Judgement |
|---|---|
| The checker excuses a refused connection just after a restarted gateway's readiness | Looser, and justified: only failed connects, only across machines, and within the clock tolerance that other checks use (100 ms, more with a clock fault). Measured offsets were up to 44 ms. That it explains the misses in a zone's loss is an inference |
| `TestLateAnswersCauseFewDials` | The same limit of 10, with guards that accept and finish nothing (7 dials). In that schedule, guards with late greetings get 121 dials, unreachable ones 40 and refusing ones 1,221; none gets a handshake |
| The search for a guard has 1,200 ms instead of 600 | The new test asks more: any one of 40 guards. With all preferred guards failed, another is found in 181 to 421 ms |
| `TestClosedConnectionIsReplacedBeforeTheNextHeartbeat` allows 110 ms instead of 50 | The guard now also refuses the first dial. It is still before the next heartbeat |
| `TestCancelDelayIsMeasuredAgainAfterALongOverload` waits 30 s instead of 10 | It now requires half the delay, where any change passed. A worker that is never idle keeps its delay |
| `TestEmbeddingTimeDoesNotLimitCancellableChats` | It now checks only the worker's declaration, which matches the leader's condition. No test covers both together |
| The four scheduler tests of bursts, and the limit on duplicates | They asserted the bugs |
| The relay benchmark's worker has a slot for each input | Its figure for 10 MB is that of one part. Several parts were not timed |

The load generator is unchanged, and so are the limits and seeds of the scenarios and of the existing simulation tests.
Afterwards 7c87c018 lowered `make test` to 60 seeds of each simulation; CI still runs 300.

## Checked without a finding

| Subject | How |
|---|---|
| Vector scans | 600,000 random texts and as many arrays, many with changed bytes, against `encoding/json`, `utf8.Valid` and a scalar token count. `FuzzScanObject` for 20 s. Builds for arm64 and macOS |
| SLA rollups | Equal to the scan in 200 queries on 8 new histories and segment sizes, before and after 1678e61d. Both share `contractSums`, so this does not test the counting itself |
| Pooled and uncleared buffers, low-water marks | Read. The tests of `bufferpool`, `transport`, `eventloop`, `httpclient` and `httpserver` pass with `-race` |
| Edits of plans, cached sums, the unlocked parts of a control step | Read. The tests of `guard/control` pass with `-race` |
| Bills of split embeddings, saved guard lists, the credit barrier, `result_expired`, the three earlier commits | Read |

## Not checked

- The split of `gateway/lifecycle`, beyond its tests' changes; the repeated timings; the benchmarks of separate machines.
- No cluster, simulation or stored data of an earlier release was run. Nothing ran on arm64 or macOS.
- How fast floors recover from the congestion limit, which now outlasts an election, when the guards are far away.
- `SO_RCVLOWAT` on older kernels.
