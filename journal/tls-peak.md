# The peak with TLS

The main job is `corvane.yaml --tls`: HTTP/1.1 clients that dial whenever they have no idle connection, and keep the request on that connection. All figures are measured unless stated.
[where-the-time-goes.md](where-the-time-goes.md#with-tls-on-one-machine) has the table.

## The roofline of a stall

From `perf`, scaled by X25519's 35 µs, which was assumed:

| A new connection costs | µs | Of which |
|---|---|---|
| The gateway | 450 | X25519 twice 70, ML-KEM 60, the signature 40, the key schedule and messages 130, system calls and accept 65, stacks and garbage 85 |
| A `crypto/tls` client | 750 | Key generation 210, the key exchange 90, two signature checks 130, `connect` and other system calls 130 |
| Both, in requests | 9 | A request costs 135 µs on all roles |

A stall of S seconds opens up to 180,000 × S connections, less those that are idle. At 1.2 ms each, **100 ms of stall cost 22 core-seconds**, and the machine has 4 to 7 spare cores. Each request on such a connection is late.
P7 allows about 7,600 late requests in the whole run, and 2,200 for the largest tenant.

The loop has a gain above 1: each ms of latency needs 180 more connections, which take 7 ms of all 32 cores. It is stable only while cores are idle, or while shedding frees both time and connections.

A step needs no stall. With a rate λ, a latency T, N connections and H handshakes a second, about (λT - N)² / (2TH) requests dial before the pool suffices. The busiest gateway steps from 7,000 to 14,000 requests a second on one thread.
With T = 80 ms it lacks 500 connections, and its spare 30% of a core give H = 670. That is 2,300 dials (computed); runs had 1,600 to 3,600 waiting at once. **That gateway alone uses the largest tenant's allowance.**

## The gateway

Samples of a gateway's connection counts showed two faults.

1. **The pool did not grow.** Established connections went from 759 to 962 in 2.2 s, while the waiting handshakes went from 2,148 to 12,921. A client's Finished message, and then its first request, waited in the loop's
   queue behind the ClientHellos of all newer connections, at 4 or 8 sockets a round. Each waiting handshake also had a goroutine, whose stacks took 6% of the gateway in garbage collections.
   Now a handshake's input is always read, its first request has its priority, and its goroutine starts with its first turn.
2. **Best-effort requests went before the handshakes of contracts.** Open connections go first, and the headroom controller did not see the wait for a turn. So they took both the time and the client's idle connections.
   That wait is now a pressure, and above its target all best-effort requests are shed at once. The controller alone needs 100 ms, which is the whole stall.

| Change | Setup | Before | After |
|---|---|---|---|
| 1 | A quarter of the peak on 12 busy cores, two threads for the busiest gateway: on time at the step | 98.2, 91.8, 91.6% | 99.4, 91.3, 91.3% |
| 2, as a pressure only | Full size, null keys, at most 2% steal: late requests at the step | 13,126 | 11,808 |
| 2, at once | The same | 13,126 | 6,097, 14,529, 6,957, 8,341 |

**The first change's own gain is not shown.** Its samples no longer have the stalled growth, but those runs lacked CPU time in any case. The second probably halves the late requests; it has one run to compare with.

**Cost:** a gateway admits no best-effort request until it has worked off its contracts' handshakes. After 3 s with a tenth of its core, that took 15 s, while new in-floor requests were on time again at once (99.7% in the first 2 s).
A tenant with a contract can cause this by opening connections faster than the gateway signs, as it can by a flood of requests. An independent tester (a model) saw such a flood shed 38% of an unrelated, light best-effort tenant.

## The generators' part

The generators spent more on a handshake than the gateway, on the same cores. They lagged, read responses late, and so dialed more. Their higher priority then left a gateway on their core a tenth of it.

`nullKeyClient` removes their key computations, and leaves the gateway's unchanged. It is for the loopback cluster that `bench` starts; any other run uses `crypto/tls`. It costs 240 lines of TLS that no library offers, since it has no secrecy.

Each cell is one run of 8 s at the peak and 8 s with a leader's kill, on an idle 32-vCPU guest with at most 5% steal. Both changes of the gateway are in. Runs of one series were alternated.

| Generators | Busiest gateways | On time at the step; with the kill, % | Missed floors | Generators' lag, p99 | Connections |
|---|---|---|---|---|---|
| `crypto/tls` | One thread | 94.0; 91.4 and 93.2; 93.3 | 0, 0 | 3.0 s | 130,000, 121,000 |
| **Null keys** | **One thread** | 99.1; 99.97 and 98.0; 99.1 and 99.0; 99.99 and 98.8; 99.997 | 0 in all | 12 to 29 ms | 34,000 to 45,000 |
| Null keys | One thread, a core reserved | 99.2; 99.97 | 0 | 15 ms | 37,000 |
| Null keys | That at nice 0 | 99.0; 99.91 | 0 | 21 ms | 41,000 |
| Null keys | Two threads on two shared cores | 98.5; 99.96 and 98.7; 99.998 | 0, 0 | 15 ms | 37,000, 34,000 |
| Null keys | Two threads at nice 0, 0.6 cores reserved for each | 88.3; 85.4 and 82.2; 80.5 | 191, 0 | 5.8 s | 218,000, 225,000 |
| Keys generated in advance | The same | 90.1; 92.7 and 89.8; 91.6 | 177, 152 | 10 s | 156,000, 159,000 |

**With 9 to 17% steal, three runs with null keys and one thread collapsed,** with and without the second change: 62 to 79% on time, and 208 to 362 missed floors. At 26 to 31%, one had 38% and 597.

## Old and new at full size

`benchmarks/peak.sh 20 0 --tls`, alternately on an idle guest. Old is 0.4.0 with the generator's null keys, and new is `6fe45337`, which still had two changes that were undone later: an earlier handover, and fewer heartbeats.

| Build | Steal | Missed floors | On time: `peak`, learner faults, leader's kill, loss of nodes | Added p99 in those, ms | Completed, thousands/s |
|---|---|---|---|---|---|
| Old; void | 1 to 3% | 2,610 | 78, 78, 81, 79% | 13,445, 8,317, 8,580, 12,837 | 82 to 91 |
| New | 0 to 1% | 0 | 99.64, 99.999, 99.81, 99.93% | 118, 75, 123, 112 | 136 to 163 |
| Old; void | 0 to 1% | 2,661 | 76, 78, 78, 81% | 9,955, 8,481, 9,002, 11,668 | 87 to 92 |
| New; void | 8 to 14% | **1,653** | 94, 94, 59, 63% | 7,716, 540, 13,553, 16,110 | 86 to 97 |
| Old; void | 0 to 6% | 2,714 | 78, 81, 78, 75% | 11,657, 7,796, 6,859, 11,717 | 81 to 93 |
| New | 0 to 3% | 0 | 99.57, 99.98, 99.76, 99.99% | 137, 99, 122, 93 | 124 to 151 |

**All six failed P7.** The two valid runs had 99.84 and 99.82% on time. A later run on another guest, beside one core of other work, collapsed without steal, and missed 830 floors.

With the leader's kill, the longest stall was 1,282 and 2,145 ms, against 266 and 586 in the phase before it. The election takes about 100 ms ([stalling-leader.md](stalling-leader.md)); the rest is the handshakes that it causes.

The two changes of the gateway, with the other fixes since `20261421`: that commit with null keys against `bc02920e`, alternately, with phases of 8 s.

| Build | Steal | Missed floors | On time in the four phases, % |
|---|---|---|---|
| `20261421`; all void | 2 to 3; 0 to 1; 1 to 4% | 741; 660; 654 | 82 to 89; 88 to 90; 86 to 90 |
| `bc02920e`; the first void | 2 to 12; 0 to 1; 0 to 1% | **756**; 0; 0 | 85 to 88; 98.9 to 99.96; 99.1 to 99.98 |

## In plaintext, and with cores taken

`benchmarks/peak.sh 8 SHARE`, the same two builds, alternately. The ranges are over the four phases at the peak. No plaintext run missed a floor.

| Taken | Build | Steal in addition, at most | Verdict | On time, worst phase, % | Completed, thousands/s | Added p99, ms | Gateway µs |
|---|---|---|---|---|---|---|---|
| None | Old | 3, 0, 0% | Fail, pass, pass | 99.42, 99.999, 99.999 | 140 to 180 | 54 to 169 | 55 to 58 |
| | New | 1, 1, 0% | 3 passes | 99.94, 99.996, 99.998 | 166 to 180 | 59 to 95 | 59 to 63 |
| 20% | Old | 0, 2, 3% | 3 fail P7, by one contract each | 99.98, 99.35, 99.91 | 104 to 130 | 107 to 214 | 47 to 51 |
| | New | 4, 0, 3% | 3 fail P7, by 36, 1 and 3 contracts | **93.3**, 99.93, 99.83 | 95 to 110 | 102 to 609 | 51 to 55 |
| 30% | Old | 0% | Fails P7 | 98.2 | 96 to 101 | 160 to 325 | 46 to 47 |
| | New | 2% | Fails P7 | **84.4** | 91 to 98 | 208 to 691 | 51 to 53 |
| 30%, the floors alone | Old; new | 0% | Both pass | 100 | 90 | 63 to 80; 70 to 77 | 59 to 62; 65 to 66 |
| 20%, TLS | Old; void | 0% | 1,164 missed floors | 69 | 65 to 74 | 6,298 to 21,105 | 66 to 71 |
| | New; void | 0% | 696 missed floors, and one violation of P8 | 79 | 88 to 98 | 12,691 to 24,420 | 64 to 70 |

**In plaintext the new build is slower than 0.4.0,** by the 4 µs of [the billing fixes](cost-of-fixes.md). With cores taken, that costs the busiest gateway its reserve, and up to 20,000 best-effort completions a second.
40% was not run, nor the floors alone with TLS.

## The targets, and what stands in the way

| Target | State | What stands in the way |
|---|---|---|
| TLS: 3 of 3, and a p99 within 1.25 times that of plaintext | **Missed:** 0 of 3; 1.2 to 2.2 times in the valid runs, against plaintext runs with shorter phases | The roofline above. The step and the kill need handshakes faster than the spare cores compute them, and this kernel gives a second thread no second core |
| Every promise with 20 to 40% taken, wherever the floors alone keep it | **Missed.** At 30% the floors alone pass, and the whole load fails P7 | Refusals. With nearly all best-effort requests shed, gateways and generators still take 14 cores, against 8 for the floors alone, of the 22 that remain |
| Beyond that, 90% of what the CPU time can carry, and normal service after 2 s | Not measured at full size. One starved TLS gateway served new in-floor requests on time at once, and shed best-effort ones for 15 s | Each request that arrived meanwhile still needs its handshake |
| A leader's failure adds at most 100 ms | Plaintext kills: 318, 260 and 203 ms, against 216, 208 and 144 in the phase before. **Missed with TLS.** Other faults were not run at the peak | The handshakes; [stalling-leader.md](stalling-leader.md) |
| Best-effort work gets 80% of the room with a fifth taken | **Missed or unknown:** 5,000 to 20,000 of 90,000 a second. The room was not measured | One contended gateway makes its whole host shed ([gateway-headroom.md](gateway-headroom.md#shared-cores)) |

Next to try: sharing the handshakes' pressure with the host before it has stood for 100 ms.

## What lost

| Design | Result |
|---|---|
| Threads for each gateway by the manual's sizing, unpinned (`experiments/gateway-threads-by-load.patch`, with the pinning) | 405 to 806 missed floors in six runs. This kernel packs threads onto few cores: two threads ran for 0.9 cores and waited for 1.1, beside 2.4 idle ones |
| Those threads pinned | See the table. They still wait as long as they run, and reserving cores starves the other gateways. Best-effort completions fell to 10,000 to 20,000 a second |
| ClientHellos generated in advance, and each chain verified once (`prepared-client-hellos.patch`) | The stock lasts for 0.2 s of dials. No run gained |
| The generator's handshakes after its responses (`deferred-client-handshakes.patch`) | **Wrong guess** that this keeps the lag low. Dials then starve the handshakes that would end them: twelve runs of twelve collapsed, with 110,000 to 206,000 connections |

Not built:

- **X25519 alone while handshakes wait** would save a seventh of one. A flood could then remove the post-quantum key exchange from other tenants' connections.
- **Closing handshakes that have waited for long,** so that their clients retry on an idle connection at a ninth of the cost. It refuses in-floor requests, which P1 forbids.
- **A cheaper request.** The busiest gateway's profile is flat: 45% is the kernel, and no function of ours has 3%. The check of the client's socket before each response is 4.4%, and bills depend on it.

A cheaper check of the client's socket would gain little. With 3,000 loopback sockets and cold caches, a write alone took 10.2 to 10.7 µs; after `TCP_INFO` 11.6 to 12.1, after `ppoll` 10.7 to 11.2, and after one `poll` for 20 sockets 10.5 to 10.6 (two runs).
So the check costs about 1.5 µs of the 2.6 in the profile, and the write would pay the rest in cache misses. The batch would widen the race with a pause to 20 bills. Neither was adopted.

## After the fixes of deadlines

`benchmarks/peak.sh 8 0`, `cb51ec5f` and `492f5086` alternately on idle guests. The later fixes of handshakes, HTTP/2, budgets and timeouts are not in these runs.

| Case | Build | Passes | Missed floors | On time, worst phase, % | Steal, highest phase, % | Gateway µs |
|---|---|---|---|---|---|---|
| Plaintext | Old | 1 of 3 | 0 | 98.98; 99.94; 99.99 | 4; 0; 1 | 59 to 63 |
| | New | 2 of 3 | 0 | 99.93; 99.998; **85.6** | 0; 5; 2 | 60 to 65 |
| TLS | Old | 0 of 6 | **572** in one | 97.9; 97.9; 98.8; **83.9**; 98.8; 98.8 | 5; 1; 1; 0; 5; 1 | 65 to 73, and 85 in the collapse |
| | New | 0 of 6 | **512** in one | 99.4; 99.2; **86.6**; 97.0; 99.0; 99.1 | 0; 1; 4; 8; 10; 2 | 65 to 75, and 85 in the collapse |

**Either build can collapse with TLS without steal.** The new one costs a gateway 1 to 2 µs more. Its plaintext run with 85.6% was late in the phase of the learner's faults; that was not traced, and its record is gone.
Every TLS run of the new build that did not collapse also broke the checker's new rule `late_decision`, 2,035 to 19,971 times. Those are probably requests that waited for their handshakes.

The same for `ea4a9b7a`, which has those fixes. In plaintext it passed 2 of 3 (worst phases 99.91, 99.98 and, at 7% steal, **91.8%**) against 1 of 3. With TLS neither passed in three runs; its worst phases had 96.1, 98.4 and 98.9%, and it missed 49 floors once, at 11% steal.

## Leader faults, and 40% of each core taken

`b0f72e4b` and `1efb8982` alternately on an idle guest, in plaintext. Each run is the first round of `corvane-failover.yaml`, and then `benchmarks/peak.sh 6 0.4`.

| Build | Steal | Longest stall in ms: no fault; pause, partition, disk, kill | Verdict | With 40% taken: steal; missed floors; on time in the four phases, % |
|---|---|---|---|---|
| Old | 0 to 1% | 1,180; 289, 243, 209, 227 | P7 failed, before any fault | 0 to 1%; 276; 87, 90, 78, 20 |
| New | 0 to 1% | 174; 222, 225, 157, 240 | Pass | 1 to 5%; **816**; 26, 24, 0.4, 18 |
| Old | 0 to 1% | 151; 236, 254, 170, 274 | Pass | 0%; 0; 97, 97, 87, 89 |
| New | 0% | 149; 225, 253, 147, 184 | Pass | 0 to 2%; **766**; 78, 54, 34, 14 |
| Old | 0 to 1% | 167; 254, 257, 168, 243 | Pass | 2 to 16%; 881; 45, 16, 0.2, 16 |
| New | 3 to 7% | 288; 288, 334, 235, 293 | Pass | 1 to 2%; **919**; 14, 0, 0, 17 |

In plaintext a leader's fault added at most 100 ms in 11 of the new build's 12 trials, and 104 ms in the other. No floor was missed.

**With 40% taken, the new build collapsed in three runs of three, and is worse than 0.4.0,** which missed no floor in one run and 276 in another. All runs but that one were void, because the generators lagged.
The new build met a little more steal in those two pairs. The likely cause is the 6 to 8 µs more that a request costs a gateway, at a load where 19 cores are all that remain; it was not profiled.
