# Headroom at the gateway

Figures are measured, on a shared virtual machine unless it says 32 cores. Other work loaded the neighboring cores, so equal runs differ widely. A list gives each run.

## Problem

A gateway read and scanned every body, and then shed the request if it had waited too long. Under a standing queue all had, so one core's 1,300 best-effort completions a second fell to between 0 and 16.
On shared cores, Corvane's contracts alone missed no floor, and with its best-effort load up to 278.

## Resources

| Resource | Queue | Controller |
|---|---|---|
| Processor time for requests | The event loop's ready sockets, in three classes by each connection's last tenant | `lifecycle/headroom.go` |
| Processor time for tokens | `write_queue.go` | The same: its delay is an input. A best-effort stream is also refused after its body while that exceeds 20 ms |
| The host's cores | The kernel's run queues | The same: a contended gateway's pressure is an input of its neighbors |
| One tenant's reading and parsing of large bodies | Its sleeping readers | `httpserver/throttle.go`, a fixed rate |
| Memory for bodies | None: a request fits or is refused | `budget.go` |
| The accept queue | The kernel's, with a second one for heavy addresses | `httpserver/heavy_queue.go` |
| Connections | The accept queue | `httpserver/accept.go`, `eviction.go` |
| The leader | A session's pending attempts and gates | The leader's credit |
| Links to workers | Each link's uploads and reads | `lifecycle/window.go` |
| Unread output | Each socket's backlog | `delivery.go` |

## The controller

Its input is the mean time between a request's packet and the handling of its head, over 50 ms, and its target a 32nd of the shortest deadline. Its output limits the best-effort work of the last 100 ms.
A tenant may have four times what remains free, so light ones keep theirs. [standing-queues.md](standing-queues.md) has the later rule for stalls.

| Option | Result |
|---|---|
| The process's or the loop's utilization | Not built. Rounds merge as load rises, so 18,000 requests/s used 3.9 of 5 cores and twice as many 4.5 |
| The machine's idle time | Not built: it sheds beside any batch job that delays nobody |
| A limit on open requests | Not built: a long idle request and a short one differ a thousandfold in cost a second |
| A least limit of 2,560 requests/s while no contract waits | **Wrong guess** that this is a tenth of a core: short streams cost 400 µs, and the best-effort p99 stood at 1.6 s. It is now a sixteenth of the heads |

In a model of one core (`headroom_test.go`), a flood gets over 90% of the room that is left after its refusals, and the limit ends within a second.

## Shared cores

A fifth of Corvane on 5 cores, with the generators at nice -10 and pinned gateways at nice 10. The contracts alone had 99.8 to 100% on time. The builds were only partly alternated.

| Build | On time with best-effort load, % | Best-effort admitted of 18,000/s |
|---|---|---|
| No shedding at the gateway | 42, with 8 missed floors | 11,000 |
| Each gateway alone | 98.3, 93.8, 98.5, 91.7, 92.5 | 15,000 to 16,000 |
| That with half the target | 70 | 6,000 |
| Neighbors get the pressure above the target | 79, 94.7, 94.3, 92.9, 92.8, 83 | 6,000 to 12,000 |
| **Neighbors get all of it** | 99.95, 99.9, 97.5, 98.4, 99.87 | 7,000 to 14,000 |
| That with a slower rise | 98.1, 95.8 | 8,000, 14,000 |
| That with the workers' round trip as an input too | 95.4 | 6,000 |
| That with rounds of 12 ms; in workers too | 75; 98.6 | 2,000; 13,000 |
| Everything shed | 99.99, 94.9 | 2,000 |

A trace showed why a gateway cannot act alone. The largest tenant's had three times the target for 2.5 s, with nothing to shed, while the others had less than half of it.
**Wrong guess:** that longer rounds would free the fixed cost of rounds. At the peak that is already spread: gateways saved 9%.

On 32 cores, with phases of 8 to 12 s:

| Load | Result |
|---|---|
| Corvane with a fifth of each core taken, before | 20% on time, and then under 1% |
| The same now, without steal from the host | No missed floor; 99.6, 99.8, 99.9 and 98.2% in the four phases. **Only 10,000 of 90,000 best-effort requests a second were admitted** |
| The same with 6 to 26% steal in addition, two runs of variants | Collapsed, with over 1,000 missed floors |
| Corvane on 20 cores, four runs of variants | 252 to 346 missed floors, in void runs. The contracts alone had 97.8 to 99.8% on time |

On 20 cores, shedding everything is not enough. Generators, gateways and workers then still need 16 of the 17 cores that they share, because a refusal costs its client and its gateway roughly half as much as a served request.
Letting `bench` count a process's wait for its core as load gained 0.5 to 11 points on 5 cores and 31 on 20, and saved no floor there. It was not kept.

## A refusal

One gateway thread, with four flooding tenants on their own connections; one run each, except in the last row.

| Flood | Before | Now |
|---|---|---|
| HTTP/1.1, 45,000/s: µs an attempt | 21.4 | 20.4, of which the read, the write and the poll are 53%, and accepting 6% |
| HTTP/2, 90,000/s: attempts answered within 2 s | 45% | 85% |
| 1 MB bodies, 3,000/s: client timeouts | 4,842 | 35 |
| Bodies of 4 to 200 KB, 4,000/s with two retries: best-effort completions a second | 25, 0, 528 | 1,104 with this design alone; 4,025, 4,004, 4,058 with cheaper streams and bodies too |

A small refusal was already within twice its system calls, and gained little. In the first row more of the flood's attempts timed out: 31,000 against 12,000.
At 9,000 of those bodies a second the generator saturated. No in-floor request was late, and 426 and 1,253 best-effort ones completed a second, with own and shared addresses.
Closing a connection saves no reading, since most clients send the whole body before they read. So a body of up to 2 MiB is skipped, with `MSG_TRUNC` unless it is encrypted.

The official Go SDK follows a hint of up to 2 minutes, and those for Python and JavaScript up to 1. Their own delay is 0.5 s and doubles, so the former hint of 100 to 500 ms made them retry sooner.

## Deleted

Shedding by a request's own wait and by the contracts' backlog; the pacing of error responses; the background class, the deferred accepts and the timed start of old connections, which all ranked by address or age.
The second accept queue stays: the tenant of a connection that is not yet accepted is unknown. So does the pacing of large bodies, because a contract's duplicates and invalid bodies cannot be refused from their heads.

## Cost

- About 900 lines were added and 450 deleted, without tests. Each inference request takes the gateway's mutex once more, and each batch has 6 more bytes.
- A keyed request that is shed from its head gets no lookup. Its answer says so, and reports count it as unconfirmed. A shed request whose model is not in its first 4 KiB makes its tenant's rows incomplete, unless the cluster has one model.
- One contended gateway makes all of its host shed, although only those on its core can help it. On 32 cores with 5% steal, a prototype admitted 31,000 of 90,000 best-effort requests a second.
- A flood from its own address no longer yields to the contracts of a gateway that cannot read all heads.
