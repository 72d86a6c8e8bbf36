# With TLS, one election collapsed a gateway for good

- **Found by:** an independent tester (a model) of the system's limits, and runs of the peak with `--tls`.
- **Symptom:** A gateway had 5,000 in-floor requests a second over HTTP/1.1, on 37% of its core, with an RSA-2048 certificate. After an election, a pause of 0.3 s or a start without connections, three quarters
  of the requests failed until the load ended. A best-effort client without keep-alive made 45 to 72% of another tenant's requests late.
- **Cause:** A late response makes an open-loop client dial. Each handshake had a goroutine, and the Go scheduler is fair among those, so the event loop ran once in dozens of handshakes. That made the next responses late.
  The handshakes of clients that had left were computed too, and the waiting ones counted towards the limit above which a response closes its connection.
- **Fix:** `eventloop.Task`. Work that is too long for a handler runs in turns, which the loop grants: 2 ms after each round, or an eighth of the rounds' time while reserved connections have a backlog.
  A handshake holds a turn only while it computes. Classes share the turns by weight, and the addresses of a class in rotation. Within an address, a started handshake goes first, and in a queue of over 100 ms the newest.
  A handshake whose client has closed leaves the queue. The soft limit on connections leaves out handshakes. The nodes' own handshakes on an event loop, and large bodies, use the same turns.
- **Cost:** One comparison for each read, and an uncontended mutex for each round. A handshake waits for a round of the loop.
- **Tests:** `TestTLSGatewayRecoversFromItsStartAndFromAnElection`, `TestWaitingHandshakesYieldToOpenConnectionsAndEndWithTheirClients`, `TestUnfinishedHandshakesCloseNoEstablishedConnection`, and `task_scheduler_test.go`.
  The first failed on 0.4.0 at the start and, with connections opened in advance, at the election. It passed three runs of three on two cores beside four busy loops.

## Designs

One run each, on 8 cores of a machine whose other 24 were busy, at 1 to 32% steal. The gateway has one core and no connections, and gets 5,000 requests a second for 17 s from a client with a timeout of 3 s.

| Design | Failed, of 85,000 | From 10 s on |
|---|---|---|
| Only skip the handshakes of clients that have left | 64,883 | Collapsed |
| Also one handshake at a time, as with a semaphore, and the newest first | 73,515 | Collapsed |
| Turns between the rounds, the oldest first | 1,411 | No request failed or was late |
| The same, and skip | 1,129 | The same |
| Turns, the newest first | 910 | The same |
| **Turns, the newest first, and skip** | 883; 2,359 in another run at 15% steal | The same |

**Wrong guess: that a bound on concurrent handshakes is enough.** Each one that ends readies the next, which the runtime runs at once, so the loop still waits. Under the flood of handshakes,
the semaphore left 1,048 of 1,600 requests late, 0.4.0 1,149, and the turns none. What matters is that a round separates them.

The order and the skipping gain little here. At 7,000 requests a second with a timeout of 1 s, 4,116 failed with the oldest first, and 4,191 with the newest first.

With an ECDSA P-256 certificate, 0.4.0 recovered by itself from a start at 8,000 requests a second. Its first two seconds had a median of 195 ms and 3,145 dials, at 14% steal; the turns had 57 ms and 1,150, without steal.

**Wrong guess: that no handshake blocks.** One read the certificate's file. An independent tester (a model) made that read hang, which held the only turn, and stopped the dials to workers too.
A goroutine now reloads the certificate, and a turn of over 100 ms holds up only its own class (`TestStalledTurnBlocksOnlyItsOwnPriority`).

## At the peak

`corvane.yaml --tls` with phases of 12 s, alternately on an otherwise idle 32-vCPU machine. Its certificates are ECDSA. **Every run is void, because the generators lagged, and every run failed P7.**

| Build | Steal, worst phase | Missed floors | On time: `peak`; the three phases after it | Added p50, last phase |
|---|---|---|---|---|
| 0.4.0 | 26% | 2,525 | 72%; 72 to 78% | 24 s |
| Turns | 10% | 608 | 93%; 82 to 92% | 6.5 s |
| 0.4.0 | 2% | 1,437 | 83%; 78 to 82% | 6.3 s |
| Turns | 0 | 0 | 97.2%; 99.69 to 99.84% | 40 ms |
| 0.4.0 | 0 | 1,186 | 87%; 73 to 85% | 4.6 s |
| Turns | 0 | 0 | 97.4%; 99.77 to 99.93% | 35 ms |

Without steal the cluster now recovers from the step to the peak, and from both kills. The step itself has a p99 of 5.5 to 5.9 s. With steal the generators fell seconds behind, and the run did not recover.
On that machine, the election at 5,000 requests a second and the flood of handshakes each left no request failed or late, in three runs of three.

## What remains

A request whose client dials for it waits for that handshake. With RSA-2048, a start at 5,000 requests a second still loses 900 to 2,400 of them in its first second, because one core signs about 550 handshakes a second.
Reports do not count that wait. The gateway cannot tell whether the first request on a connection is the one that it was dialed for: Go's client gives the connection to any request.

A [queue in the network](../packet-limited-collapse.md) is another loop, which the turns do not touch: its emulation still collapses, with 19,000 open requests 25 s into the run.
