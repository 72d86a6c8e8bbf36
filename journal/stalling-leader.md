# Where a leader's failure goes, and a stalling leader

**Both changes below were undone**, because they caused [needless elections](bugs/pauses-caused-needless-elections.md). [One patch](../experiments/stalling-leader.patch) has their code and tests.

Measured on 6 vCPUs of a guest whose other 26 were busy. They ran three guards, a learner and `benchmarks/decisions` at 50,000 to 80,000 requests/s, which kept the deciding goroutine
50 to 90% busy, against 63% at the peak. A temporary patch repeated the fault every 4 s and logged each step of a new leader. Nothing here ran at the full peak.

## The parts

| Part, ms | Paused | Killed | The limit |
|---|---|---|---|
| Detection | 52 to 61; up to 120 after recent pauses | 11 to 32; in 2 of 20 trials one follower took 50 to 55 | The longest pause that must cause no election; for a kill, the kernel's freeing of the memory |
| Votes | 2 to 11 | 2 to 31 | Two syncs and two round trips: 2 |
| First commit, and the restoring of tickets that the timeout has not covered | 8 to 14 | 7 to 55 | One commit: 1 |
| The in-floor backlog, in the leader's steps | 15 to 45 | 10 to 35 | 3 µs for each of 4,000 to 8,000 attempts and reports: 12 to 25 |
| The longest stall at 50,000/s; that of the 0.7 s before | Not run | 77 to 189; 44 to 157 | |
| The same at 80,000/s | 146 to 313; 71 to 136 | Not run | |

The rest of the stall is the request's second trip, which waits 10 to 40 ms behind best-effort attempts that the credit has released.

**A killed guard's restart costs as much as its death, if it shares the leader's cores.** It took 1.5 to 1.9 cores for 1.1 s, against 0.45 as a follower: 690 ms to replay, 290 to seal, 210 for the resident headroom and 180 for the archive.
The longest stall of the 2 s after a restart was 89 to 265 ms at 50,000/s, and 194 to 489 at 60,000/s. Pacing that work was not tried: it would prolong the time without a spare voter, for no gain on separate machines.

**The largest part was a leader that runs only 30% of the time**, in pauses of 35 ms on average. It raises the failure timeout, and its own speed was an average over 300 ms, read every 50 ms.

## Undone: a stalling leader hands over

A process is stalling if pauses of at least 10 ms took over half of the last 120 ms. One pause counts for at most 50 ms. It then counts as starved, whatever the round trip, which the gateways smooth over many replies.
A pause of the whole machine would make every peer's last rate look better, so a guard publishes its own pauses at once, and a stalling one pings its peers and uses only those answers.

Old and new alternated, with two faults on each new cluster. A cell lists the trials. The new build of the first two rows also restored its tickets [during the campaign](#what-lost).

| | Steal | Before | After |
|---|---|---|---|
| From the fault to the next leadership, ms, with a peer twice as fast | Under 1% | 97, 136, 200, 205, 216, 248, 278, 298, 347, 353, 364, 381, 486, 763 | 77, 78, 82, 118, 136, 138, 176, 182, 187, 256, 283, 300, 310, 329 |
| The longest stall in those trials; median and worst | | 288, 380 | 201, 440 |
| **The same, with a peer 1.5 times as fast** (chosen) | 8 to 27% | 216, 339, 479, 756, 777, 1,046, 1,236, and once none | 131, 145, 147, 167, 203, 250, 306, 475 |
| The longest stall in those trials | | 520, 1,302 | 355, 759 |

At that steal the stall without a fault was 85 to 712 ms, and seven of the eight runs timed requests out. **Slowness still misses the target of 100 ms more.** The random pauses need about 120 ms to differ from steal, and the
handover then needs 6 ms in which the leader runs.

Without a fault there was no handover in four runs of 20 to 25 s: two at 2 to 7% steal, and two with the first ratio while `cpusteal` took 20 and 40%. The old build had one in its four.

## Undone: a crash is reported by either connection

Only the end of a follower's own link reported a crash. A dying process closes its sockets one by one, once 43 ms apart, and the election needs both followers. The end of the connection that
carries the leader's messages now reports it too. No follower was late in 10 kills, against 2 of 20 before, which is too few to prove a gain.

## With TLS and HTTP/1.1

The whole cluster at 12,000 requests/s on the same cores, alternated. The longest stall in ms. Every run was void: the generators lagged in the phase in bold, probably from new handshakes, which was not traced.

| Build | No fault | Paused | Partitioned | Disk stalled | Killed | Starved of 70% |
|---|---|---|---|---|---|---|
| Before | 91; 90 | **651**; **413** | 149; 154 | 121; 109 | 127; 92 | 143; 226 |
| After | 75; 89 | 136; 216 | **706**; 129 | 101; 92 | 145; 126 | 157; **356** |

These runs show no gain. Where the generators kept their schedule, a fault added at most 136 ms.

## What lost

| Design | Result |
|---|---|
| [Restore the tickets from the start of a campaign](../experiments/takeover-at-campaign.patch), not after 30 ms of silence | From a kill to the end of the first step: a median of 46 ms in 10 trials, and 46 without it. The restoring competes with the election for a core |
| [A shorter timeout once another voter suspects the leader](../experiments/confirmed-suspicion.patch) | Simulated: after one follower's own pauses, a failover took 93 ms instead of 131 to 137. But random pauses of up to 100 ms caused 18 elections in 16 minutes instead of 8, and those of up to 150 ms 152 in 8 instead of 109 |

The profiles of a leader, a follower and a process of 250 simulated workers are flat: apart from system calls and `memmove`, no function has over 4%. No CPU time was cut.
