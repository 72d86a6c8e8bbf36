# Credits for lost results

## Problem

A bill commits before its response is written. An independent check of 17 histories (by a model) found 722 billed results that no client could get, 13 keyless requests billed at their gateway's death
in 67 kills, and 5 billed streams whose clients had left. For keyless requests, the worker withheld each completion until its gateway's next frame. That cost a round trip, needed a kernel probe and a
resume period to tell a pause from a death, and left five known issues, because a gateway can still die after its frame.

## Design

The ledger keeps a completed ticket as *unsettled* until a gateway's batch confirms the delivery, the result expires, or one `Credit` reverses the bill. The credit puts a second request ID entry
in front of the first, so it survives eviction, snapshots and moves as any closed ticket does. docs/architecture.md has the three rules that keep a received result from being credited.

| Option | Result |
|---|---|
| Keep the withheld completion beside credits | Deleted. Once the last interval has a credit, the earlier ones need no mechanism |
| A bit for each decision, with the bill taken from the archive. Not built | It needs no bound, but the ledger could not check a credit's amount, a dead gateway's tickets need rows anyway, and the archive has no completion time |
| Credit all results of a worker that stays away. Not built | It would discard results that a shared store still serves. Only a client's failed read starts the timeout |
| Credit a silent gateway's completions after 3 s. Not built | A pause of 3 s would fail them, which was a known issue. The timeout is 30 s, because pauses of 25 s were survived before |
| Credit at once when a gateway's connection closes. Not built | A reset is no death, so the lease would still be needed. A late credit changes no final period |
| A batch for each confirmation. Not built | It would pace the next attempt. A keyless or large response is confirmed at the next tick, within 10 ms, and any other within a heartbeat |
| The same lease for a keyed read, whose renewal restarts the timeout of an unavailable result. Not built | That timeout runs from the first failed read, so another gateway's failure caused a credit 2 s into a new read, before any renewal. A renewal at the first bytes would deny the credit to a polling client whose reads all fail after one block. The leader would have to track each read, which [the barrier now does](keyed-reads.md) |
| One slice of unsettled tickets | **Failed** under a load that fetches nothing: see below |

## Wrong guesses

- I expected a slice of 112-byte rows to cost as little as the open tickets. `benchmarks/decisions` then fetched no result, so the slice reached about 400,000 rows. Growing it and copying it for each snapshot
  raised the p99 of a decision to 250, 500 and 475 ms. With copy-on-write chunks it is 72, 53 and 86 ms, against 102, 117 and 176 ms without credits in alternating runs.
- I let a new read clear the mark of a failed one, so that no credit overtakes a transfer. A review (by a model) showed that a polling client's ticket then expired during a read, uncredited.
  A ticket with a failed read no longer expires, and a failure after the retention is credited at once.
- The leader's retention ran through an outage of the gateways, while the worker's paused, so a loss after the outage found a settled ticket. It now restarts after an outage, as after an election. An exact pause would need a time for each ticket.
- The simulation first allowed 33 s for a dead gateway's credit. A transfer of the leadership restarts the 30 s, because the new leader cannot know when its predecessor last renewed the lease.
- A poll of the socket was once rejected for finding a disconnect after a pause, because it shows no HTTP/2 reset. It works together with a wait until the connection's earlier frames are handled.
  A half-close counts as a disconnect, as it does when it is read, and nothing is written, so it earns no output.

## Cost

Measured on 4 cores of a busy machine, alternately, three runs each except for the log.

| | Before | After |
|---|---|---|
| Log bytes for each request | 63.0 | 65.8 |
| `decisions` at 30,000/s: the leader's µs for each decision | 35.6, 34.5, 34.1 | 35.8, 35.0, 34.1 |
| The same, a follower's | 10.0 to 10.8 | 10.0 to 10.8 |
| The same, if no result is fetched: the leader's | 34.5, 34.7, 34.4 | 36.0, 34.0, 36.2 |
| `corvane-20k.yaml` at a quarter of its rate, with 8 gateways: the guards' µs for each request at the peak | 203, 195, 204 | 206, 202, 205 |
| The same, added p99 in ms. All six runs passed | 21.7, 22.0, 20.5 | 21.2, 18.2, 22.5 |
| One keyless client on loopback, back to back: p50 in ms | 5.01, 5.23, 5.12 | 5.04, 5.01, 4.82 |
| The same with 20 ms between requests: the guards' CPU ms for each, with their idle cost | 10.2, 11.0, 10.3 | 12.4, 12.5, 12.4 |

The last row is the confirmation's own log entry, when no other batch is due. The saved round trip to the worker is below the noise on loopback.

- An unsettled ticket takes 120 bytes with its index on each replica, and as much in a leader's or standby's copy. The bound is about 1,000,000 on a shard, plus 4,096 for each tenant and model.
- 269 lines of the withheld completion were deleted, and about 850 added, without tests. The trusted rules grew by about 80.
- A gateway that dies within about 10 ms of writing a keyless response causes a credit for a delivered result. A keyless stream of a gateway that is paused for over 30 s delivers its content, and then an unbilled error.
- A keyless job whose gateway's machine has failed runs on for up to 30 s. 
- An acknowledgement to a worker now waits at most 2 s for a dispatch, instead of a minute.

## Checks

- 7,500 simulated seeds had about 6,000 credits and no violation of billing. They require at most one credit, a fault or departure as its cause, and no billed result that a present client cannot get.
- Two histories on real processes had 38,402 tickets, 107 faults and 55 credits. No credited result was delivered, and no billed one was refused with `result_expired` or `result_unavailable` for good before any delivery.

## Overload

One run of `corvane.yaml` on a starved host failed P6. The reproduction had 8,600 requests/s on 3 cores, a tenth duplicated and a fifth replayed, four kills of workers, and each process stopped at random for 15% of the time.
All three runs that collapsed had `wrong_credit` (1, 5 and 1). A gateway wrote the result, and its confirmation took 1.4 to 7 s among an election each second. Meanwhile the worker crashed and returned,
and another gateway's read found the result absent. The simulation had assumed that a healthy gateway confirms within 1.1 s.

The credit of an absent result now waits until each gateway has echoed a barrier, which it does after all its earlier confirmations. Eight runs with it, four of which collapsed, had no `wrong_credit`, and 250 credits. Three of those four had no credit at all.

| Option | Result |
|---|---|
| Wait only for the ticket's gateways. Not built | The log names neither duplicates nor readers, so a new leader would not know them |
| Wait 30 s for a silent gateway, and answer `result_unavailable` meanwhile | **Failed** in 46 of 300 simulated seeds: a healed cluster gave no final answer. The wait is 5 s, and the client waits too |
| End the client's wait at `request_timeout`, or at the end of the request ID's retention | **Failed** in 4 seeds, with 2 s for each |

The cost is a varint in each batch and reply, a round trip to all gateways for each lost result, and about 160 lines. [keyed-reads.md](keyed-reads.md) extends it to reads in progress.

The same runs showed that overload caused writes: a result was stored when its acknowledgement was 3 s late. It now waits up to 30 s while its gateway sends any frame.
In three collapsed runs, 19,418, 35,953 and 1,995 results were postponed so, and 2,881, 22,682 and 1,898 late ones were still written, since a gateway without a leader sends nothing.
Two alternating pairs showed no gain in throughput above the noise. The largest gateway, guard and worker had 105, 349 and 89 MiB, against 103, 395 and 56 MiB in 0.3.1.
