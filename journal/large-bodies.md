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

## Beside nginx that encrypts between its hops

The proxies had no TLS between their hops, so `bin/relay` now also has `nginx-tls`, with Floorguard's cipher. The only prompt was one word repeated, and the only client plaintext HTTP/1.1. **Those hid the worst gaps:** real
prompts have escape sequences or are not ASCII, real clients have TLS, and the OpenAI SDKs ask for embeddings in base64. All figures are CPU µs on 4 cores of a shared machine, where one binary varies by 30% between runs.

**Each pass over the bytes,** from one `perf` profile of gateway plus worker for each column. The response's are after the result cache had filled; in the 2 s before that, page faults were 45% of the worker's time.

| | Prompt of 1 MB, before | Response of 10 MB, before | Response, after | Roofline: prompt; response |
|---|---|---|---|---|
| Socket calls, without their wake-ups | 870 | 15,400 | 6,400 | 870; 6,400 |
| AES-GCM, both ends | 500 | 6,400 | 4,600 | 500; 4,600 |
| Scans and hashes | 300 | 6,900 | 2,000 | 300; 900 |
| Copies and clearing in user space | 270 | 5,300 | 1,800 | 0 |
| Wake-ups and the Go scheduler | 870 | 9,200 | 2,100 | 400 for each, which any request costs at this rate |
| The rest | 640 | 5,900 | 2,400 | 0 |
| **Sum** | **3,450** | **49,100** | **19,200** | **2,100; 12,300** |

The two profiles of the response ran at different speeds of the machine, as AES-GCM shows, which did not change. The roofline takes the lowest measured cost of each necessary pass, and is 2 and 1.3 times two plain nginx hops. A prompt had 34 context switches, and has 23.

**Each change,** in three alternated runs. Each row includes those above it.

| Change | Prompt | Prompt of source code | Response |
|---|---|---|---|
| Before | 3,330 to 3,500 | 5,610 to 5,940 | 31,600 to 35,900 |
| Vector scans of escaped text and of numbers | 3,350 to 4,350 | 4,150 to 4,580 | 25,500 to 29,800 |
| Fewer wake-ups: a low-water mark for a client's body, 1 MB in a round and in a write, no yield between rounds or copies | 2,580 to 3,760 | 4,120 to 4,570 | 23,800 to 29,400 |
| The response is read into its final buffer, which is not cleared; the search for media UUIDs passes strings | 2,810 to 3,390 | 3,530 to 4,270 | 22,900 to 27,800 |

| The gateway, for 10 MB to a client with | Before all changes | After them, with one write for many TLS records, pooled queues and a growing HTTP/2 write |
|---|---|---|
| TLS | 16,900 to 17,500 | 11,800 to 12,800; 17,000 without that last step, in one run |
| HTTP/2 and TLS | 31,200 to 37,500 | 16,900 to 19,000; 30,500 and 33,300 without it |

| Measured by itself, once | Before | After |
|---|---|---|
| Validating 1 MB with an escape in every 13 bytes; 1 MB of random embeddings | 490; 440 | 90; 93 |
| The gateway's whole scan of 1 MB of Chinese; of Russian; of English with typographic quotes | 4,100; 5,100; 1,080 | 250; 240; 280 |
| Validating 1 MB of Chinese as `\uXXXX`, which has no vector path | 2,400 to 2,900 | 1,950 |
| The worker's check of 10 MB of base64 embeddings | 16,100 | 1,800 |

**All together,** in three alternated runs:

| Work | Before | After | Two nginx hops | The same with TLS between them | Two HAProxy hops |
|---|---|---|---|---|---|
| Prompt of 1 MB | 3,320 to 4,240 | 3,220 to 3,810 | 1,070 to 1,260 | 2,400 to 2,760 | 1,730 to 1,850 |
| The same of source code | 5,950 to 6,530 | 3,320 to 4,020 | 1,070 to 1,290 | 2,100 to 2,710 | 1,670 to 1,950 |
| Response of 10 MB | 30,600 to 34,400 | 22,600, 23,000, 36,700 | 8,200 to 11,100 | 22,200 to 24,800 | 14,000 to 16,600 |
| To a client with TLS; an earlier build | 39,100 to 40,200 | 24,300 to 27,000 | 15,900 to 20,300 | 28,400 to 29,800 | |
| Over HTTP/2; an earlier build | 53,200 to 61,900 | 30,000 to 34,300 | 21,400 to 22,500 | 30,200 to 34,400 | |

So a response costs what nginx with TLS does, except in one run, and a prompt 1.3 to 1.4 times that. **The gain on the prompt of one repeated word, about a tenth, is within the noise.** It stays at 3 times two plain hops, and 1.6 times its roofline.

A worker now splits embeddings into parts of its idle slots for every server, which rebuilt each response: 24,700 µs on the worker against 13,100, in one run each. A response of one part is therefore passed on as it is,
which is the case measured here. The rows of several parts are located with the cursor and copied once; that was not timed.

**What failed.**

- One vector loop for all text took 86 µs for 1 MB without escapes, against 30. A shorter loop now runs up to the first escape.
- The low-water mark left a stalled upload's bytes in the kernel, where a peek took them for a request that waits for the event loop, and so protected the connection from eviction. A poll, which respects the mark, now confirms the peek.
- Setting that mark with an ordinary system call woke the runtime's monitor thread, for 5 more context switches a prompt.
- **Wrong guess: that the response's page faults were a steady cost.** They end once the heap has grown to twice the result cache, so the blocks are not recycled.
- This kernel has no TLS module, so encryption in the kernel, which would remove two copies on each side, was not tried.

**What remains** above the roofline for a prompt is six copies of about 50 µs, of which `crypto/tls` forces three, and the wake-ups of the goroutines that keep a large body off the event loop. No item has over 4%.
The response is scanned twice, and the second pass misses the cache: 1,000 µs. Over HTTP/2, Go's client sends a `WINDOW_UPDATE` for each few frames, which wakes the gateway 190 times a response.

**Cost.** A lone large transfer delays a round by up to 1 MB instead of 256 KB, which is about 0.5 ms. An upload can hold up to 1 MB in the kernel beside its reserved buffer. The assembly has 200 lines, and `segmentio/asm` is a new dependency.
