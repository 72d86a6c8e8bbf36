# A leader's failure at the peak, by the millisecond

All figures are measured with shortened copies of `corvane.yaml` on idle 32-vCPU guests, with pinned processes, unless they say otherwise. `a / b` is the added p50 / p99 in ms.
`benchmarks/timeline` prints the clients' side. The other columns came from `/proc/PID/task/*/schedstat`, `perf` and a temporary log line for each step.

## Problem

In the phase of the leader kill, the p99 was 108 to 143 ms against 67 to 78 for `05e2e58`, and the longest stall 327 to 395 ms against 207 to 270.

| From the kill, three runs each | `05e2e58` | `e526c75` |
|---|---|---|
| The followers suspect the leader | 56 to 61 ms | 55 to 61 ms |
| First completions | 80 to 120 ms | 80 to 160 ms |
| Connections that clients open | 500 to 12,700 | 11,000 to 30,400 |
| Best-effort requests refused | 19,600 to 21,700 | Under 1,900, with the preempted |
| Assured requests' median is within 10 ms of normal | 160 to 240 ms | After 440 ms |

So the regression was the best-effort backlog, which the release refused. The new leader decides about 260,000 requests/s, and was saturated for 200 ms. Its queue was 20 to 33 ms and its steps took 10 to 22 ms,
and an in-floor request passes both twice. The credit allows that queue by design.

## A kill was found only by the timeout

Linux frees a process's memory before it closes its sockets. For 400 MB that took 67 to 79 ms with 4 KiB pages, and 4 ms with huge pages (shared guest).

| Option | Result |
|---|---|
| A thread with its own descriptor table holds a connection that only signals the crash | Not built: a new kind of connection, and that thread can be the last to exit |
| A second process shares the address space and outlives the guard | Not built: it needs assembly, and the OOM killer ends both |
| `MADV_COLLAPSE` at intervals | 8 ms, but it copies the heap |
| **Allocate, advise and free 1 GiB at the start, which the heap then reuses** | Suspected after 6 to 16 ms. The longest stall was 100 to 176 ms, and 81 to 248 in the same runs at the steady peak |

## A pause

One run with a pause every 3 s, which switched among the variants. Each row includes those above it. The fourth round had much steal. Clients had their connections from the first pause.

| | Longest stall in four rounds, ms | p99 of those 3 s |
|---|---|---|
| Before | 227, 234, 228, 333 | 145, 145, 132, 187 |
| A follower restores its tickets after 30 ms of silence, not after the election | 188, 197, 231, 325 | 118, 112, 144, 209 |
| Steps of 2,048 items, not 8,192 | 173, 196, 198, 316 | 94, 101, 100, 175 |
| Best-effort attempts regain their credit gradually | 148, 166, 173, 223 | 100, 105, 109, 125 |

Without a fault a second's longest stall was 75 to 94 ms. The last row grew the window by 25 attempts in 100 ms. What ships grows it in proportion to the credit, and stalled for 170 ms in one run with new connections.

Fixed steps of 2,048 items lowered a saturated shard from 350,000 to 399,000 decisions/s to 321,000. So a step now takes a quarter of a longer backlog. That rule was not timed.

**Wrong guess: refusing best-effort requests for 100 ms, like the release, would shorten the stall.** It gave 232 against 238 ms, though the median recovered 120 ms sooner.

Three changes were not timed alone: accepting connections in the event loop, with two system calls instead of twelve; starting a standby only after 2 s, because each failover's backlog had started one; and prefetching
acknowledged outputs in the worker, whose CPU time did not fall measurably.

## Growing pauses

Pauses that grew by a fifth, 2 s apart, raised the failure timeout until one of 323 ms caused no election (simulated). The part of the timeout above 120 ms now halves every second, and no stall reaches 150 ms.
With a random pause of up to 150 ms every 100 ms there is still only 1 election a minute, against 116 with a fixed timeout.
Through real clients at 2,400 requests/s, nine pauses of 30 to 300 ms stalled requests for at most 146 ms, and none was late (shared guest).

## The peak without a fault

Variants alternated every second within one run. A cell is the median p50 in ms, against that of the same run without the change. No p99 improved beyond the noise.

| Change | p50 |
|---|---|
| No watchdog for the scheduler | 25.4 against 26.6; 29.6 against 30.5 |
| Guards confined to 6 cores; a scheduler slice of 300 µs | 27.0; 26.4 against 26.6 |
| Six steps in flight; flushes at a sixteenth of the round trip | 25.4; 26.8 against 26.6 |
| Rounds that ignore late sleeps | 24.8 against 26.6, for 4 µs more in the gateways |
| Workers' rounds of 1 ms | 24.8 against 26.6; 23.1 against 23.5, for 1 to 2 µs more |
| Steps of 1 ms | 24.9 against 26.6; 24.3 against 23.5 |
| `PREFETCHW` for the draft, and prefetching free jobs and the worker table | 23.5 against 23.5 |
| The deciding goroutine locked to a thread | 32.3 against 29.6 |
| That thread pinned to a core without other pinned processes | 26.8 against 29.6; deciding took 2.2 ms instead of 3.2. Not adopted: a guard cannot know a free core |

Profile-guided optimization was not tried a third time ([event-loop.md](event-loop.md), [deciding-stage.md](deciding-stage.md)).

**The next bottleneck is the deciding goroutine.** It takes 3.5 µs a request over HTTP, so it is 63% busy, and its profile is flat: the scheduler is 42%, and no function but the prefetch has over 4%.
With 4 to 5% steal an admission takes 14 ms instead of 8.5. Two first runs on new guests with 8 to 17% steal saturated it, and did not recover within 8 s.

## The first run on a new guest

The host supplies each page at its first access. At the step to the peak that took 21% of the guards' time, 15% of the workers' and 3% of the gateways'. A backlog grows the heap, which slows the goroutine that has the backlog.
A guard whose heap goal exceeds 64 MiB therefore keeps 256 MiB more resident, from another goroutine.

| First runs, the 2 s after the step | Added | Seconds that vCPUs waited |
|---|---|---|
| `05e2e58`, 3 s of warm-up | 53 / 622 | 17 |
| Huge pages alone, 2 s of warm-up | 368 / 1,019; 72 / 155; 187 / 444; 260 / 1,027 | 40; 1; 4; 11 |
| With the resident headroom, 5 s of warm-up | 36 / 93; 277 / 801 | 1; 78 |

The warm-ups and the hosts differ, so this does not prove the headroom's gain, nor exclude that huge pages make a first run worse.

## Full-length runs

`corvane.yaml`, alternated in this order, each build with its own generator and checker. The host withheld far more CPU than in [peak-runs.md](peak-runs.md), and more from the release in every pair.
The release also had the new guest's first run. A cell is the added p50 / p99, and the longest stall.

| Build | Verdict | Seconds that vCPUs waited | Warm-up | Peak | Learner faults | Leader kill | Node loss | CPU µs at the peak: gateway, guard, worker |
|---|---|---|---|---|---|---|---|---|
| `05e2e58` | P1 and P7 failed | 487 | 341 / 2,013; 2,617 | 100 / 236; 505 | 72 / 251; 683 | 51 / 166; 366 | 58 / 145; 358 | 47, 20, 14 |
| `6fc1abf` | P7 failed | 232 | 14 / 28; 73 | 23 / 45; 128 | 44 / 111; 358 | 60 / 164; 429 | 67 / 219; 641 | 52, 24, 16 |
| `05e2e58` | P7 failed | 297 | 25 / 46; 108 | 39 / 167; 348 | 26 / 136; 358 | 59 / 246; 536 | 52 / 173; 369 | 50, 22, 14 |
| `6fc1abf` | Pass | 145 | 22 / 39; 98 | 37 / 77; 174 | 30 / 70; 188 | 39 / 94; 205 | 21 / 45; 134 | 52, 22, 17 |
| `05e2e58` | Pass | 217 | 22 / 50; 141 | 41 / 86; 227 | 30 / 93; 246 | 35 / 143; 331 | 31 / 75; 180 | 48, 21, 13 |
| `6fc1abf` | Pass | 187 | 20 / 41; 147 | 41 / 96; 206 | 36 / 107; 267 | 37 / 89; 216 | 38 / 109; 273 | 52, 21, 17 |

The third pair had the most similar steal. In it the leader kill is better, the peak about equal, and the learner faults and the node loss are worse. The failed run had 12% steal in its node loss.
Not traced: the new build answered `result_expired` 8 to 57 times a run, against 2 to 7, and `result_unavailable` 8 to 13 times.

## With the leader's credit

`corvane-failover.yaml` with phases of 4 s and one fault each, on 32 vCPUs. The longest stall in ms, one run a row.

| Build, steal | No fault | Killed | Paused | Partitioned | Disk stalled | Starved of 70% |
|---|---|---|---|---|---|---|
| Before, 4 to 11%, rising through the run | 200 | 200, 399 | 226, 393 | 232 | 310 | 1,307 |
| With the handover below, 2 to 3% | 174 | 198 | | | | 526 |

| Part of a kill or a pause | ms |
|---|---|
| Detection | 20 to 49 for a kill; 60 for a pause, or up to 120 after recent jitter |
| Election | 2 to 16 |
| The new leader's state, and the sessions | Under 25: completions resume in the next row of `benchmarks/timeline` |
| The in-floor backlog | The median is normal 100 to 150 ms after the fault |
| The best-effort backlog, behind a new credit | 250 to 350 |

**Wrong guess: that the gate or the credit delays assured requests after an election.** The stall is the detection plus the ordinary tail. The 586 ms in [peak-runs.md](peak-runs.md) were not reproduced with a kill alone.

**A starved leader was the exception.** At the peak the shard counts as overloaded, which deferred its handover by 3 s, so it led until one pause outlasted the failure timeout, after 750 ms. A leader that loses a third of its
time, with a round trip above 70 ms, now hands over at once to a peer that is 1.5 times as fast. It did so after 180 ms. What remains is that time, which a speed averaged over 300 ms needs, and its backlog.
At a sixteenth of the load the stall is 113 to 206 ms, against 50 to 75 without a fault. So slowness still misses the target of 100 ms more.

**Pauses under 2 s apart** raised the failure timeout to 400 ms. The part above 120 ms now halves in 200 ms instead of 1 s. With pauses of 80 to 380 ms every 800 ms, the longest stall fell from 382 to under 150 ms (simulated), and was 133 ms through
real clients. The cost: with a random pause of up to 150 ms every 100 ms, there are 11 elections a minute instead of 1; a fixed timeout has 116.

**A starved leader that cannot receive** was excused for each late timer, and so for nearly all of its time. Only two late timers now postpone its resignation.
