# Heartbeats of 20,000 worker processes

**Problem.** The control leader decoded and answered each process's heartbeats, 100,000 a second, and a worker without an answer dialed every guard. The scenarios hid both, because they put 125 or more workers in a process.

## Summaries

| Option | Why not |
|---|---|
| A guard answers from its own catalog while its last summary was confirmed | A guard that has just been cut off answers one more heartbeat, which delays the worker's move by 200 ms |
| A summary of only the workers that changed | A new leader lacks the state, and needs a second protocol to get it |
| **A guard sends all heartbeats of 20 ms, the leader returns the exceptions, and the guard then answers** | Chosen. An answer means what it did, and the leader has no new state |

`TestLargeCluster` at 8,000 requests/s: the busiest guard had 215,000 frames, 28,200 packets and 7.8 MB a second, and now has 24,800, 24,200 and 4.9 MB. The leader's work is still linear in the workers.

A worker's guards are those of a cell chosen by hash. The cell of its slots would not do: under a flood on one shard, nearly all workers would move to three guards.

## Dials

[worker-search.md](worker-search.md) has the design that replaced this one, which is last in `663c033e`.

`benchmarks/heartbeats` with 3,200 workers and 9 guards on four cores, whose three voters pause for 2 s. That machine has the CPU time for about 1,500 handshakes a second, and the emulators lack it as much as the guards,
so it is far harsher than separate machines. One run each:

| Design | Result |
|---|---|
| Four preferred guards, and a slow search of the others | Collapsed: connections closed as silent, and almost no handshake finished within its 5 s |
| No dial while a pong reports that control is stalled, and a backoff | Collapsed too, since a third of the workers had to move. The simulation also found a healthy worker that lost its lease in several guard faults at once |
| A burst of 11 dials, which fits in a lease | Passed the simulation. Collapsed already while the workers started |
| Slow dials before the first answer, and after slow handshakes | Started. Collapsed after the pause |
| Silent connections stay open until replaced | About 10% of the heartbeats were answered, without recovery |
| No dial for 8 s after failed handshakes on three guards | Recovered after about 20 s, with nearly all leases lost |
| Only timeouts count for that, and only three slow handshakes in a row slow the dials | Needed for a restart of all guards, and by the simulation. No recovery within 28 s, on cores that other tests shared |
| **Any answer or closed connection ends the backoff** | A longer backoff cost a healthy worker its lease in 1 of 3,000 simulated runs. It starts, but had not recovered 28 s after the pause: a known issue |

**Wrong guess: that four guards are enough.** A worker must keep its lease if any guard can relay for it, and it cannot tell busy guards from failed ones. So it searches five more at full speed, and then slows down.

Every backoff that ended the storm also risked a lease. The guards know when they are busy, so limiting their concurrent handshakes is the next thing to try.

With 20,000 connections, 12 guards and 4 shards on one 32-core machine, three alternating runs at 0 to 2% steal:

| | Before | After |
|---|---|---|
| Start over 20 s | Collapsed at 13,700 to 15,100 connections | All connected |
| Steady | 0 to 247 answers a second | 100,000, on 8.9 to 9.8 cores of guards: median 0.72 to 0.79, busiest 0.97 to 1.14 |
| 5 to 8 s after the voters began a pause of 2 s | Still collapsed | Collapsed: 29 to 72 answers a second |

Cores were idle in those collapses, and each emulator of 800 workers has one thread, so the emulators were probably saturated, and those phases say little about separate machines.
With 24 guards and a start over 10 s, both the old build and an intermediate one collapsed at the start. The guards' 90 µs a heartbeat includes their idle load, and was not profiled.

**Cost.** About 830 lines added and 260 deleted. In a cluster of several cells, a worker that reaches the leader only through a guard outside its first nine can lose its lease until the search finds that guard.
A worker that is configured with other guards than its cell's makes one more handshake as it starts.
