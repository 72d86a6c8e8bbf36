# A simulator that behaves like a batching server

## Problem

The simulator fixed each request's duration at its start. A full worker was 5% slower, prompts ran in parallel for free, nothing was cached, and every output had `max_tokens`.
Token rates and placement by prefix cannot be measured on that. On a real 8B server, one chunk of 8,192 prompt tokens stretches every neighbour's step from 6 ms to over 140.

## Design

`simulator/batching` is an engine without a clock: `StartStep` returns a duration, and `FinishStep` the sequences that got a token. `batchServer` drives it with one timer for each worker.
The rules are those of `schedule()` in vLLM's `vllm/v1/core/sched/scheduler.py` at 00002094:

- Running sequences take the token budget first, in the order of admission. Waiting ones get the rest, and the first that does not fit blocks the others.
- A sequence that needs a block preempts the latest one, or with priorities the lowest. That step admits nothing. `cached_tokens` is that of the first admission.
- **Priority does not interrupt a running prompt.** A best-effort prompt of 100,000 tokens takes whole steps until it is done, unless `--prefill-chunk-tokens` leaves part of the budget.
  So a server's priorities alone cannot keep a first-token deadline. `--batching-priority` is off, as in vLLM; it only orders admission and preemption.

A step costs a constant, a cost for each prefilled token and one for each decoding sequence. Those three are BLIS's published fits to vLLM 0.8.4, as are the memory sizes. Two terms are computed:

| Term | 8B, one H100 | 70B, four H100s |
|---|---|---|
| Reading a context token: KV bytes over 3.35 TB/s for each device | 128 KiB: 39 ns | 320 KiB: 24.5 ns |
| A prompt token's attention to an earlier one: 4 × layers × width operations at an assumed 620 TFLOP/s | 0.84 ns | 1.05 ns |

The quadratic prefill term of Dynamo's mocker is also 0.84 ns a pair. BLIS's fit includes its own workload's context, so a part is counted twice. No coefficient was tuned to the figures below.

| Choice | Rejected | Why |
|---|---|---|
| A token ends after a space or 6 bytes | The gateway's count, spread over the bytes | Block boundaries would move when a conversation grows, and no prefix would match |
| `healthy_service_us` is the time alone, with an empty cache | The time with its neighbours, or with its hits | A flood or a bad placement would make a late request "too long", and so excuse it |
| `healthy_first_token_us` is recorded | The checker's scaling by the observed first token | Waiting behind another prompt raises that fraction, with the same effect |
| A random length is seeded by the body | A generator for each worker | Two placement policies must get the same work |
| A step starts at the planned end of the last | At the timer's expiry | A timer that is 1 ms late would add 17% to a 6 ms step |

## Latency against published figures

`go run ./batching` in `experiments/` runs closed loops whose clients start together. No public series on exactly this hardware, precision and server was found, so these compare shapes. They are no calibration.

Llama-3.1-8B in BF16 on a GH200, which has faster memory than an H100; 1,000 prompt and 1,000 output tokens (NVIDIA, Nemotron Safety Guard 8B NIM 1.14.0, "Performance"):

| Clients | First token, ms: published | Simulated | Tokens/s: published | Simulated | Without the two computed terms |
|---|---|---|---|---|---|
| 1 | 16 | 23 | 166 | 171 | 173 |
| 100 | 179 | 237 | 7,591 | 7,158 | 12,370 |
| 250 | 983 | 821 | 7,152 | 9,141 | 19,815 |

The published fit alone is 63% and 177% too fast under load. With the context terms the errors are −6% and +28%.

NVIDIA's "NIM LLMs Benchmarking" 1.0.0, NIM 1.8.0 for Llama-3.1-8B, first table. Its figures imply 200 output tokens. The excerpt that was read does not state the rest: 200 prompt tokens on one H100 are assumed,
and its 4.6 ms suggests FP8.

| Clients | 1 | 5 | 25 | 50 | 100 | 150 | 200 | 250 |
|---|---|---|---|---|---|---|---|---|
| Between tokens, ms: published | 4.6 | 4.6 | 5.2 | 5.9 | 7.6 | 9.8 | 12.7 | 16.1 |
| Simulated | 5.8 | 5.8 | 6.2 | 6.9 | 8.6 | 10.3 | 11.9 | 13.7 |
| First token, ms: published | 10 | 17 | 36 | 67 | 120 | 347 | 465 | 606 |
| Simulated | 9 | 23 | 92 | 127 | 144 | 160 | 177 | 181 |

The time between tokens is within −15% and +28%. **The first token is off by up to 2.5 times at 25 clients, and 3.3 times too fast at 250.** Simulated clients stay in lockstep, and the model has no
HTTP front end or tokenizer to saturate; neither cause was isolated. The 70B profile was compared with no measurement.

## Cache hits

`go run ./batching -trace FILE` on the Mooncake conversation trace (12,031 requests, 144.8M prompt tokens), through the tokenizer and one engine. The bound is 37.4%.

| Memory | Blocks of 16 | 128 | 512 | Preemptions |
|---|---|---|---|---|
| Unlimited | **37.36%** | 37.36% | 37.34% | 0 |
| That of 64 workers | 36.50% | 36.49% | 36.56% | 0 |
| 16 workers | 26.66% | 26.66% | 26.68% | 0 |
| 1 worker, overloaded | 4.63% | 4.63% | 4.60% | about 5,000 |

On this trace, blocks of 512 tokens lose nothing and need a 32nd of the index entries. A full cache of 16-token blocks has 29,205 entries for each 8B worker.

## Cost

`BenchmarkBatchingFleet` keeps 100,000 requests open on 2,000 workers, with 1,024 unshared prompt tokens each. It includes the worker's state machine, but no sockets. One thread of a shared AMD EPYC, two runs at a time;
"cores" is its wall time for a virtual second, without the garbage collector's background threads. The caches were not yet full.

| | Tokens/s | Cores, each run | Heap |
|---|---|---|---|
| 70B, streams | 2.7M | 5.2, 3.5, 3.0 | 6.8 GiB |
| The same without prefetching, run alternately | 2.7M | 5.0, 4.9, 5.7 | 6.8 GiB |
| 8B, streams | 7.8M | 9.2, 8.9 | 7.7 GiB |
| 8B, unary | 7.8M | 3.7, 3.7 | 2.0 GiB |

The first guess was that one timer for each step would make the streams nearly free. But the first profile (8B, 14.3 cores, a shorter warm-up) had 62% in `Host.Emit`, which appends each event to a retained buffer,
and 12% in the engine. Prefetching hides some of its cache misses. The rest needs a worker that does not retain whole streams. A larger `--chunk-interval` makes fewer calls; that was not measured.

The model adds about 1,100 lines, without tests.

## Not modelled

Outputs do not enter the cache, so a conversation's next turn recomputes the last answer. The choices of one request have equal lengths. An image is one token. There is no speculative decoding.
A worker declares its `--cancel-delay` (0 by default), although a cancellation can take a whole step.
