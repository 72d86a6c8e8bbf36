# A request for a worker that has just failed

Measured on 4 cores of a shared virtual machine.

## Problem

A gateway needs about 165 ms to suspect a silent worker. A request that it writes meanwhile never starts, but nothing proves that, so P5 keeps it there until the worker returns or is lost.

No design removes this. Whatever message lets a worker start, its sender cannot tell a worker that failed just before from one that failed just after. A design can only shorten that interval.

## Options

| Option | Result |
|---|---|
| A start deadline in the dispatch | Not built. It bounds when a request can start, not whether it did |
| A handshake before every dispatch | Not built. It adds a round trip and two packets to every request |
| The leader marks a worker whose last completion is old | Not built. At 90 requests/s a worker it would need 25 ms, which halves the exposure at best |
| **Ping a link that has been silent for 10 ms, and hold its calls** | Chosen. Only a conforming request causes a ping, and a gateway sends at most 500 a second |

A held call was never written, so after 70 ms without a pong the gateway reports it as undelivered, and it runs elsewhere.

| Four pauses of 1 s, one worker process of eight each | Before | After |
|---|---|---|
| 300 requests/s of 100 ms, three runs: late, of the conforming requests assigned to a paused worker | 3 of 3, 2 of 2, 0 of 0 | 1 of 3, 0 of 4, 0 of 3 |
| 2,000 requests/s of 40 ms, five runs: late, including those that had started | 33 to 39 | 17 to 36 |

**Wrong guess: most late requests had been sent after the failure.** At the higher rate the scheduler's overdue timers and its spreading already turn conforming requests away within about 20 ms, and nearly all late ones had started.

## Cost

A conforming request on a quiet link waits one more round trip. At 300 requests/s the added p50 rose by 0.3 to 0.6 ms, and the gateway's and the worker's CPU time by about a tenth.
A worker that is silent for 70 ms after such a ping is suspected, instead of 140 ms after a dispatch. Beyond 500 quiet links a second, and within 10 ms of a link's last frame, a request is exposed as before.
