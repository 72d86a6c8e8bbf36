# A worker's search for another guard

[worker-heartbeats.md](worker-heartbeats.md) has the design that this replaces.

## Problem

- **Late answers caused handshakes, and handshakes caused late answers.** Each answer closed a worker's other connections, so each late one dialed up to 11 guards again. 20,000 workers stayed disconnected after a control pause of 2 s.
- **Every backoff risked a lease.** A worker tried its four preferred guards and five random ones, and none at all while its guard reported a stall. So it could lose its lease although it reached the voters.

A worker cannot tell a busy guard from a paused one on its own connection. It can ask another guard, if that question is cheap.

## Design

| Part | Effect |
|---|---|
| A dial begins with a 5-byte greeting. Only a guard that returns it within 50 ms, beyond the network's round trip, gets a TLS handshake | Busy guards get none. A worker without any connection, or without an answer for 3 s, takes one late guard at a time |
| A dialed connection stays as a standby for a minute, and a handshake may take 30 s | Late answers cost a guard at most one handshake for each worker |
| The kernel closes a connection after 1 s without an ACK, with keepalives | An unreachable guard is noticed, and a busy one is not dialed again |
| The search covers the control group's voters | Any majority of them has a member of the leader's quorum, whatever the size of the cluster |
| Unreachable guards cost nothing, so the search widens over them | One reachable guard among 40 is found within a lease |
| A guard advises its workers to stay while the leader answers it, or control is stalled | In a stall three workers search anyway. If one is answered elsewhere, the guard withdraws its advice |
| No resend, and at most two unanswered pings on a connection | Late answers add no heartbeats on the usual connection |

## Steps

`benchmarks/heartbeats` with 12 guards on 6 shared cores, one run each. The emulators share those cores, and run 800 workers on a thread.

| Cumulative | Workers | After the pause |
|---|---|---|
| Standbys, and one dial at a time for each guard | 4,000 | Collapsed. Guards spent 47% on handshakes, nearly all of which timed out after 5 s |
| Handshakes of up to 30 s | 3,200 | 4 to 120% of the answers each second for 20 s, with 23,000 connections |
| The greeting | 3,200 | Still saturated, now by heartbeats on several connections: up to twice the usual answers |
| Advice to stay while the leader answers; a standby's heartbeats go only to it | 2,400; 3,200, three runs | Recovered within 1 s; within 5 s, with no lost lease |
| No resend after 110 ms | 3,200, three runs alternated with those | The same in two. The whole machine stalled during the third |

**Wrong guess: that limiting a guard's concurrent handshakes is enough.** It was not built, because the profile showed the workers' half of the handshakes waiting, and a dialer generates its keys before the guard can refuse.

## With 20,000 workers

12 guards, 4 shards and the emulators on 32 vCPUs. The first two rows alternated. The answers are those of 6 to 10 s after the pause began; 100,000 a second are due.

| Build | Steal | Answers a second | Registrations lost by then |
|---|---|---|---|
| `663c033e` | 0 to 2% | 27, 22, 97 | Unknown, since no answer said so |
| All steps but the last | 0 to 1% | 115,700, 78,200, 100,000 | 484, 1, 0 |
| All steps, on another guest | 38, 15, 10% | 8,100, 5,000, 11,700 | 228, 248, 45 |

**The handshake storm is gone, but an overload can still sustain itself.** In the last row the runs with 38 and 15% steal were saturated before the pause, and those with 15 and 10% finished at most 254 handshakes in the last phase.
The likely cause is the heartbeats on standby connections, which is a known issue; the emulators' single threads may be saturated too. It was not profiled.
The last step's own gain is therefore not shown, and a loss from it is not excluded: no run had it without steal.

## Leases

`TestWorkerWithAnyRouteToControlKeepsItsLease` has 150 workers and 24 guards. For 3 s each worker reaches only two voters, or one random guard; or the voters are cut off from the other guards; or those are paused.
The previous design lost leases in 12 of 12 seeds. None was lost in 100 seeds, nor in 4,000 of `TestSeeds` and 500 with five guard faults a second. The simulation found two mistakes on the way:

- A dial that a paused guard's kernel had accepted waited for 30 s after that machine lost power. Hence the keepalives.
- A searching worker stopped at the next guard's advice to stay, so nobody found voters that were only cut off: 10 of 10 seeds. Its own guard's advice now counts first.

**What remains.** A worker that reaches no majority of the voters tries only five others that accept its connections, and further ones slowly. The three searching workers must reach the voters for the others to learn of them.

## Cost

About 770 lines replace 470. A dial takes one more round trip. With 20,000 workers the guards hold 33,000 connections for the first minute, and 43,000 after the pause, each idle one with a keepalive a second.

## One route among 40 guards that all accept

`TestWorkerFindsTheOnlyGuardWithARouteToControlWithinALease` stays an expected failure. Until a worker has finished a handshake with that guard, its input equals that of an overload: prompt greetings and pongs, and no answer.
To be sure of finding the guard, it needs all 40 handshakes within 1.3 s. Every worker would then make them in each overload too, and `TestOutageDialsThePreferredGuardsTheVotersAndFewOthers` allows 25 in 20 s for the same input.
A fix needs a greeting that states whether the leader answers the guard, which is a change of the handshake, and unauthenticated. It was not built. A [bound on the heartbeats of a search](bugs/late-answers-multiply-heartbeats.md) was built and undone.
