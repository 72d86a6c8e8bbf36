# Assured streams first, on links and at the gateway

## Problem

With one gateway core, two worker processes and twice the load that the core carried, assured streams fell to 4 tokens/s, 881 of them timed out, and 4.7% of the in-floor requests were late.
All streams of a worker process shared one connection, of which a round read 256 KiB. A round wrote to every client that had a token, so it took 50 ms, and a request needs several.
Nothing refused a stream, because no request waited long in its socket.

## Design

| Resource | Queue | Control |
|---|---|---|
| The link | A second connection has best-effort streams, fetches and bodies from 16 KiB. Both ends read those connections within 1 MiB a round in all, and the worker writes them last | The existing windows and the worker's push limit |
| The gateway's writes | Tokens after the first wait in `writeQueue`, assured ones first, with one entry for each class and connection. A round writes for 2 to 4 ms | New best-effort streams are refused while the oldest entry is 20 ms late |

| Option | Result |
|---|---|
| A larger read budget for every link. Not built | It moves the backlog into the rounds, which already delayed first tokens by 100 to 200 ms |
| Priorities within one connection. Not built | Megabytes in the two kernels stay a FIFO queue, unless every token is sent on credit, which costs a packet back |
| All best-effort calls on the second link. Not built | Small unary requests would no longer share packets with assured ones, at the peak's 180,000 requests/s |
| A pacing sleep after a round that leaves writes | **Failed:** with a core 18% idle, the queue was over 20 ms late, and 27% of the best-effort streams were refused at 4,000 offered. `Loop.SkipSleep` and the changes of [streams](streams.md) made that 3% |

## Results

On 5 cores of a shared machine; steal below 1%. Clients retry twice.

| 4,000 streams offered, 500 of them assured | In-floor late | Assured streams cut | Their tokens/s | Best-effort streams open |
|---|---|---|---|---|
| Before, one run | 4.7% | 881 | 4 | 2,200 to 4,300, most of which timed out |
| This design alone, four runs | 0 | 0 | 48 | 1,100 to 1,800 |
| With [combined tokens](streams.md), three runs | 0 | 0 | 48 | 2,200 to 3,500; 1,500 to 2,200 beside a build on the same cores |

With 800 best-effort bodies of 1 MB a second at one gateway core, 400 in-floor requests/s of 20 ms took 46 to 51 ms at the median and 86 to 107 ms at the p99, against 70 to 85 and 360 to 438 in 0.3.1 (three runs each, not alternated).
That includes the gateway's headroom controller. Without the bodies, the median is 25 to 29 ms, so they still delay a request; the gateway's one core also reads and scans them.

## Cost

- Twice the connections between gateways and workers that carry both classes. At most half of a gateway's links are of the second kind.
- Alone, strict priority gives best-effort streams what is left: with 1,000 assured streams on the core, their gap had a p99 of 790 ms.
- 231 lines added and 31 deleted, without tests.
- On an HTTP/2 connection whose socket is full, streams of both classes still take turns.
