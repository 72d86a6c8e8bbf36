# Large bodies on the backend path

## Problem

`benchmarks/relay` showed a prompt of 1 MB and a response of 10 MB at six to ten times the CPU time of two nginx hops. The profiles had two causes. JSON was scanned a byte at a
time: once on the gateway, and twice on the worker. And each buffer above 64 or 256 KiB was dropped after one use, so a small heap was collected for every few prompts.

## Changes

CPU µs of gateway plus worker, one run each on a shared machine. Each row includes those above it.

| Change | Prompt | Response |
|---|---|---|
| Before | 5,300 + 5,700 | 24,200 + 35,500 |
| One pass that validates 8 bytes at a time and locates the members | 4,100 + 4,700 | 22,400 + 29,400 |
| Pooled buffers for the client's output and the worker's copy of the prompt, with a ballast of 16 MiB on the worker | 4,200 + 2,700 | 13,500 + 30,200 |
| Pooled buffers in the transport, which also encrypts and writes in steps | 3,900 + 2,800 | 15,500 + 27,700 |

| Measured by itself | Before | After |
|---|---|---|
| Validating 1 MB of text, µs | 560 | 170 |
| Validating 1 MB of random embeddings, µs | 1,400 | 460 |
| The gateway's whole scan of 1 MB with an escape in every 13 bytes, after the token count kept the bytes before an escape, µs | 2,770 | 1,510 |
| The worker, for 10 MB without `Content-Length`, after pooling that buffer; three pairs, µs | 33,500 to 35,000 | 27,800 to 30,200 |

All changes together, alternated three times on a shared machine. The later build has unrelated changes too.

| Work | Before | After | nginx |
|---|---|---|---|
| Prompt of 1 MB | 11,400 to 11,700 | 6,200 to 6,300 | 1,600 to 1,700 |
| Response of 10 MB | 67,000 to 76,000 | 42,000 to 43,000 | 8,800 to 12,600 |
| Unary, 8,500/s | 99 to 102 | 75 to 100 | 92 to 116 |
| Unary, 150/s | 840 to 1,020 | 740 to 930 | 300 to 340 |

## What failed

- Reading digits 8 at a time first gained nothing on random embeddings (1,270 against 1,320 µs). The time went to the branch on the sign, and then to loads that waited for it.
- A tighter loop for the token count gained nothing on plain text.
- At 150 requests/s the gateway makes 4 context switches for a request, one for each message that it receives, and the worker 2.3. Waiting in a raw `epoll_wait` instead of the
  runtime's poller gave 770 to 850 µs against 820 to 940, with a longer p99 in two of three pairs. It occupies a processor while idle, and was not kept. That gap remains.

## What remains

From the profiles, TLS between the hops costs about 0.6 ms for each MB, and validation with the token count 0.5 to 0.7 ms. With nginx's own cost, that makes
a roofline of about 3 ms for the prompt and 22 ms for the response. The rest is wake-ups, the copies into and out of frames, and the one allocation on each hop that keeps the body.

## Vector scans and pooled prompts

`jsonscan.SkipASCII` passes 32 bytes a step with AVX2, for both the validation and the token count. The gateway's body and the worker's rewritten one are pooled, and the worker's ballast is gone.
The check of an embeddings response, which 0.3.1 lacks, passed over it three times; `jsonscan.Cursor` does so once.

| Measured by itself | Before | After |
|---|---|---|
| Validating 1 MB of text, µs | 199 | 46 |
| The same with four 8-byte words a step, in Go. **Not kept** | 199 | 169 |
| The gateway's whole scan of 1 MB of text, µs | 574 | 214 |
| The same with an escape in every 13 bytes | 3,080 | 3,170 |
| The worker, for 10 MB of embeddings with the check, µs; one run | 38,000 | 29,000 |

`bin/relay`, alternated three times on a shared machine, in µs:

| Work | 0.3.1 | Now | Two nginx hops | Two HAProxy hops |
|---|---|---|---|---|
| Prompt of 1 MB | 5,900 to 6,200 | 4,600 to 4,900 | 1,550 | 2,700 to 2,800 |
| Response of 10 MB | 45,000 to 46,000 | 44,000 to 49,000 | 15,600 to 16,900 | 26,000 to 27,000 |

**The target of two nginx hops is missed by a factor of 3, and cannot be met.** Those hops are four copies through the kernel and nothing else. We make the same four, and AES-GCM between the hops adds 0.6 ms for each MB.
With the 0.55 ms that any request costs at this low rate, the prompt's roofline is 2.7 ms, or 1.75 times nginx. The response's is 27 ms, with 5.5 ms of validation.
Above it are 0.5 ms of copies in user space for the prompt, with wake-ups and scans that miss the cache, and 7 ms of page faults for the response, which the result cache retains.

## Fewer threads and copies

The gateway encrypted each block on a new goroutine, and its output buffer grew by doubling. It now encrypts up to 1 MiB a round on the event loop, into one buffer. The worker hands the assembled body to the rewrite instead of copying it.
Alternated on a shared machine, for a prompt of 1 MB: 4,870, 5,310, 4,960 and 5,200 µs before; 4,620 and 4,730 without the single buffer; 4,490 and 4,640 with it. Two nginx hops took 1,400.

Of what remains, the kernel is 41% and AES-GCM 13%. Sending blocks by reference would save 2%, and was not built: a cancelled request's pooled body could be reused before its flush.
