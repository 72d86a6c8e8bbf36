# More streams on a core

## Problem

A gateway wrote once for each token. At 2,000 streams of 50 tokens/s its core was saturated, and the first token had 122 ms added at the median. A worker kept 273 KiB for each stream.

## Roofline

A write to a client on loopback costs 10 to 12 µs, of which half is the receiver's side of TCP. A stream that is written every 100 ms therefore costs 100 to 120 µs a second, and a core could carry 8,000 to 10,000
with no other work and no jitter. At 80 ms it is 125 to 150 µs. A stream's bytes, TLS and share of its request add about 50 µs, which leaves **5,000 to 5,700 streams**. Only HTTP/2 can share a write among streams.

## Design

One controller in each event loop sets a gap of 0, 40 or 80 ms from the pacer's utilization.

- A gateway sends its gap to its workers. They push a stream's first token at once, and later ones on a grid of that period, which 64 streams of a link share. A token that is a whole gap after the last push never waits, so slow streams get no longer gaps.
- A gateway holds each write for a tenth of its gap, so that the streams of an HTTP/2 connection share it.
- A worker uses its own gap to read a model server's socket less often, after a stream's 32nd token. The simulator does the same.
- A worker keeps a stream in compressed blocks of 8 KiB, its billing marks as deltas, and no prompt after the first token.

| Option | Result |
|---|---|
| Combine tokens only in the gateway's queue | It keeps the core at 100%, and the gateway still handles a frame for each token. See the second row below |
| A gap that is proportional to the utilization. Not built | Each change costs a packet on every link, and the steps below 40 ms save nothing at 50 tokens/s |
| Drop the delivered events of a stream without a key. Not built | Its `X-Request-Id` is a valid key, and clients resume with it. A duplicate could also hold the ticket while the reader leaves, and its failed read would be credited, which makes the output free. And the rest could not be stored at a restart |
| Compress a block as soon as it is full | The waiting tokens then had to be decompressed: 3% of the CPU time of `corvane-streams`. A block is now compressed after its push |
| The loop's own busy time as the only signal | **Failed** with 12 worker processes on one core: each was 8% busy, and none combined its reads |

## Results

2,000 streams offered, half of them assured; one gateway core, and 12 simulator processes on another. One run each, on a shared machine.

| Each row includes those above | Streams open | Added first token, median | Gateway µs a token | Worker KiB a stream |
|---|---|---|---|---|
| 0.3.1 | 2,112 | 122 ms | 9.3, saturated | 273 |
| The [write queue](stream-priority.md) | 1,378, and refusals | 12 | 14.2, saturated | 372 |
| The worker's gap, and compression | 1,934 | 18 | 4.2 | 100 |
| The held write; pooled bodies from 8 KiB | 1,966 | 7 | 4.9 | 75 |
| No heap ballast on the worker | 1,958 | 7 | 4.8 | 49 |

With `--backend`, a stream took 145 KiB with the ballast, 101 to 121 without it, and 63 once the prompt was freed at the first token instead of the 32nd. With 1,000 streams in a process, the simulator needs 37 KiB.
Both sources repeat one word, which compresses best. A token of random letters takes 17 bytes and its mark 3, so a stream passes 64 KiB of live memory at about 2,500 tokens. Reading less often took a worker from 9.9 to 8.8 µs a token (one run each, with a saturated mock); about 2.6 µs of that is parsing, which still passes over `choices` twice.

`bin/relay --workloads capacity --front-cpus 0`, alternately on an idle 32-vCPU machine, three runs each. A cell has the p99 of the first token and of the gap, in ms.

| Client | Version | Streams | Gateway cores | First token | Gap |
|---|---|---|---|---|---|
| HTTP/1.1 | 0.3.1 | 1,500 | 0.78 to 0.94 | 18, 32, 122 | 23 to 37 |
| | | 2,000 | 1.0 | 129 to 147 | 40 to 44 |
| | Now | 4,000 | 0.71 to 0.83 | 25 to 31 | 90 to 92 |
| | | 5,000 | 0.85 to 0.96 | 27 to 31 | 90, 92, 104 |
| | | 6,000 | 0.97 | 35 to 100 | 139 to 167 |
| With TLS | 0.3.1 | 1,500 | 0.90 to 0.99 | 45, 75, 114 | 25 to 35 |
| | Now | 3,000 | 0.59 to 0.70 | 19 to 25 | 86 to 88 |
| | | 4,000 | 0.79 to 0.89 | 26 to 34 | 94, 94, 104 |
| HTTP/2 | 0.3.1 | 3,000, the most tried | 0.54 to 0.60 | 25 to 29 | 25 to 27 |
| | Now | 6,000 | 0.68 to 0.77 | 29 to 45 | 94 |
| | | 8,000 | 0.69 | 64; two runs void by their send lag | 100 |

So HTTP/1.1 gained a factor of 3.3, and is at its roofline. The target of 4 assumed 1,000 streams for 0.3.1, which holds only when the clients share one core.

The proxies had the same workload on one core of a shared machine, three runs each, and not alternated with the above. Their gaps stay below 65 ms, and the first token limits them.

| Client | nginx 1.22: streams, and the first token's p99 | HAProxy 2.6 |
|---|---|---|
| HTTP/1.1 | 1,500: 79, 116, 122. 2,000: 139 to 155 | 1,000: 4 to 58. 1,250: 196, in one run |
| With TLS | 1,250: 86 to 94 | 750: 79, 573, 688 |
| HTTP/2 | 1,250: 104 to 108. 1,500: 98 to 131 | 1,000: 4 to 5. 1,250: 4 and 143, in two runs |

Without `multi_accept`, nginx's first token took over 1 s at 1,250 streams.

`corvane-streams`, with 107,000 streams on 32 vCPUs, had 68% of its requests on time before. It passed in one run after the worker's gap, with an added p99 of 223 to 278 ms, while three of its 16 simulator processes were saturated.

## Cost

- On a node above 60% utilization, tokens arrive in groups, and are up to 88 ms older. If the worker is that busy too, it adds up to 80 ms, which also delays the end of a long stream and frees its slot later.
- A server that reports no prompt count in its events has its prompts' words counted for every stream, on a goroutine.
- 622 lines added and 195 deleted, without tests.

## A model server's events in one pass

A worker with `--backend` took 10 to 13 µs a token, so one core could not carry 2,000 streams. It now reads an event's choices with one cursor, instead of scanning them at each level, and counts a long prompt's words with vector instructions.
Twelve worker processes shared one core and 1,300 streams, four for each variant, in one run for each comparison:

| Variant | CPU time |
|---|---|
| One pass | -3% |
| Also `SO_RCVLOWAT` on a postponed socket, so that its tokens cause no events ([patch](../experiments/muted-sockets.patch)). **Not kept** | +19%, +36% |
| One pass, and postponed sockets due on a grid of 20 ms. Not kept | -2% more |

On an idle machine, a worker's core then carried 2,000 streams at 8.5 to 9 µs a token, with 22 ms added to the first token and 63 KiB a stream, if the mock server had two cores. With one, the mock is saturated below 90,000 tokens/s, and 120 to 160 ms are added.

**Wrong guess: the events were the cost.** Their 7% of the profile fell to 2%, and alternated runs seemed to confirm a gain, because the saturated mock got cheaper. Side by side, the workers paid more; the reads' ACKs are the suspect.
