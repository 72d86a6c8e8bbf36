# A gateway's machine that does not recover from a queue in the network

All figures are measured. `a / b` is the added p50 / p99 in ms, and *steal* is CPU time that the host withheld. **No change was adopted.**

## Problem

After five times the peak on [85 machines](where-the-time-goes.md#past-the-peak), one gateway machine stayed at a median of 11 s with 3% of steal. Its links to guards and workers had trips of 30 ms, so
no controller saw a reason to shed. It accepted a connection for each request, and half of the packets that it sent were retransmissions, although in the last 5 s it dropped none.

An open-loop HTTP/1.1 client opens a connection for each delayed request. Once a queue in the network exceeds the 1 s after which TCP repeats a handshake, the repetitions keep it full.

## In emulation

[experiments/packet-limit](../experiments/packet-limit) gives a gateway a tenth of that load behind a limit of 11,000 packets/s, with a queue of 3.6 s. It collapses in the same way, and 90% of
the retransmissions are handshakes. 460 requests/s are offered after the step. A cell is for 22 to 25 s after it; a healthy run has 25 open requests.

| Variant | Runs | Completed/s | Open requests |
|---|---|---|---|
| Unchanged | 5 | 184 to 234 | 16,600 to 18,800 |
| Close only one surplus connection in eight: always, or at a round trip of 150 ms | 1 each | 243, 238 | 18,600; 19,100 |
| Five times `--max-connections` | 1 | 1,439 | 4,200 |
| Drop heavy sources' SYN packets after a slow handshake | 1 | 833 | 8,900 |
| Drop a heavy source's while its reused connections are 100 ms above their own shortest round trip | 1 | 216 | 16,000 |
| Drop all heavy sources' after any round trip of 100 ms. One client could block the others | 1 | 666 | 1,500 |
| **Drop those of a source with 16 connections in excess, while it is 100 ms above its first handshakes** | 3, and one void | 459 to 472 | 23 to 195 |
| HTTP/2 clients | 1 | 458 | 22, from the first seconds on |

**Wrong guess: that the gateway's own closes sustain it.** Keeping connections at the same limit changed nothing, although a higher limit helped. The signal must come early: dropping handshakes removes their measurements, and a connection that opens
in the queue has it in its shortest round trip. The last drop is the patch in that directory. In the run that was read, it kept the queue below 1,300 packets during the step.

With the nodes' own links in the same queue, of 1 s, nothing completed after the step. Three more runs were void for a wrong setup on saturated cores.

## On separate machines

**The question, written before the runs:** does that patch let the gateways recover on a real network, without harming the peak? The smallest cluster with the same load on each machine is
`corvane-slice.yaml` on 29. It ran 6 s of the peak, 10 s at five times, and 14 s of the peak, alternately, in this order.

| Build | Steal of the gateways in the step: mean, worst | In the step: on time; added; p99.9 | Missed floors | The last 10 s: on time; added |
|---|---|---|---|---|
| Unchanged | 10%, 40% | 94.1%; 102 / 665; 1,307 | 0 | 99.998%; 31 / 140 |
| The patch; void | 9%, 34% | 96.2%; 90 / 1,193; 11,414 | 0 | 99.96%; 37 / 137 |
| Unchanged | 11%, 38% | 95.8%; 72 / 1,020; 2,550 | 0 | 99.999%; 28 / 123 |
| The patch | 5%, 17% | 99.8%; 54 / 173; 323 | 0 | 99.999%; 31 / 102 |
| Unchanged; void | 11%, 34% | 94.3%; 70 / 1,955; 7,758 | 1 | 99.1%; 40 / 248 |
| The patch; void, and with silent tickets | 14%, 53% | 91.5%; 133 / 19,660; 21,125 | 115 | 94.9%; 36 / 5,233 |
| Unchanged, with HTTP/2 clients | 13%, 48% | 99.5%; 49 / 218; 317 | 0 | 99.994%; 27 / 112 |

**The patch lost.** The unchanged build recovered all three times, and the patch's only good run had the least steal. The likely reason is that steal alone raises a round trip by 100 ms, and that a dropped
client then backs off for up to 19 s, with the contracts' requests that share its address. A higher threshold comes too late, as the emulation's fifth row suggests.

What works is fewer packets. With HTTP/2 a gateway's machine had 1.7 for each request in the step instead of 4.0, and 5.2 at the peak instead of 7.5, and it retransmitted 561 segments instead of 45,000 to 133,000.
