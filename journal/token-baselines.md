# Token floors beside three simpler designs

Two targets apply under a tenfold flood on batching workers:

- **Half the assured first-token p99 of a throttled priority queue with the same throughput: not met on either trace.** On Azure's, Floorguard is 12 to 22% slower than the queue. On Mooncake's, it has 0.7 to 0.8 of the queue's p99.
- **Throughput within 10% of unprotected serving: met on both.** Output is 2% lower on Azure's. On Mooncake's, output is higher and prompt tokens are at most 4% lower.

## Method

`experiments/tokenbaselines` has the program and both scenarios: those of `scenarios/tokens` without faults and probes, with 10 s of normal load and 50 s of flood. Only the flood is counted.

    floorguard bench --scenario experiments/tokenbaselines/azure.yaml --trace TRACE --output RUN
    go -C experiments run ./tokenbaselines tokenbaselines/azure.yaml TRACE RUN

Floorguard is **measured** at 4d63001f, at the client, on real processes with simulated accelerators: three runs of one schedule, two clusters at once on three cores beside the simulation, with steal below 1%. All six passed the checker.
The baselines are **simulated**, deterministically, on the same schedule and `batching.Engine`, with least-loaded placement:

- *Unprotected* sends every request to a worker's unbounded queue at once.
- *Partition N* reserves N workers for the assured tenants.
- *Queue N*, modelled on llm-d's flow control, holds both classes in the router while every worker has N requests, and releases the assured class first. N is swept from 2 to the 32 slots.
- *Bypass N* throttles only best-effort requests. *Prefill-aware N* also sends an assured request to the worker with the fewest pending prompt tokens.

"Assured" is every request of the contracted tenants that do not flood; all of them completed in every row. Rates are tokens a second, of completed requests. The program prints the whole sweep.

## Azure conversation trace: 8 workers, 1,100 assured requests

| Design | First token p50 ms | p99 ms | Token rate p1 | Output rate | Prompt rate |
|---|---|---|---|---|---|
| **Floorguard, measured** | 36, 41, 39 | 130, 131, 128 | 76, 74, 75 | 23,997, 24,068, 24,136 | 127,000 to 128,000 |
| Unprotected, simulated | 46,770 | 93,113 | 74 | 24,574 | 126,000 |
| Partition 2, simulated | 33 | 830 | 86 | 23,898 | 122,000 |
| Partition 3, simulated | 29 | 107 | 99 | 20,793 | 108,000 |
| Queue 16, simulated | 40 | 126 | 96 | 15,747 | 82,000 |
| Queue 30, simulated | 36 | 107 | 77 | 23,706 | 121,000 |
| Queue 32, simulated | 36 | 114 | 77 | 24,597 | 126,000 |
| Bypass 30, simulated | 32 | 117 | 79 | 23,802 | 122,000 |
| Prefill-aware 30, simulated | 30 | 90 | 77 | 23,791 | 122,000 |

## Mooncake conversation trace: 16 workers, 298 assured requests

The measured runs count 299, because the generator rounds one arrival up to the flood's start. The p99 is the third slowest request, so it is noisy: Queue 22, 24 and 26 give 10.2, 8.1 and 11.5 s.

| Design | First token p50 ms | p99 ms | Token rate p1 | Output rate | Prompt rate |
|---|---|---|---|---|---|
| **Floorguard, measured** | 315, 351, 320 | 8,420, 8,890, 8,263 | 19, 19, 20 | 9,230, 9,124, 9,925 | 330,000 to 346,000 |
| Unprotected, simulated | 61,483 | 143,495 | 5.0 | 7,524 | 345,000 |
| Partition 5, simulated | 373 | 10,043 | 6.9 | 7,203 | 328,000 |
| Partition 7, simulated | 235 | 9,554 | 19 | 6,561 | 289,000 |
| Queue 8, simulated | 244 | 7,465 | 17 | 6,535 | 251,000 |
| Queue 16, simulated | 264 | 7,594 | 7.9 | 7,298 | 304,000 |
| Queue 28, simulated | 450 | 12,466 | 4.8 | 7,473 | 340,000 |
| Queue 32, simulated | 770 | 11,616 | 4.5 | 7,279 | 343,000 |
| Prefill-aware 12, simulated | 151 | 7,347 | 17 | 7,096 | 286,000 |
| Prefill-aware 30, simulated | 230 | 7,619 | 7.4 | 7,453 | 342,000 |

No queue reaches Floorguard's output rate here, so the comparison uses Queue 28, which has the most output, and Queue 32, which has the same prompt rate.

## Why the p99 is not halved

The longest prompts' own prefill sets the p99. No setting of any baseline, even with most workers reserved or idle, gets below 87 ms on Azure's trace or 7.2 s on Mooncake's. Half the queue's p99 would be 57 ms and about 6 s.
With 32 slots and Azure's short requests, a slot frees about every 10 ms, so priority alone suffices. Larger batches, where the published queue needed its throttle, were not tried.

What Floorguard does gain is the token rate on long prompts. Its p1 stays above the contract's 15 tokens a second at full throughput; the baselines that keep 15 process at least 16% fewer prompt tokens than unprotected serving.
Prefill-aware placement has a lower first-token p50 and p99 than Floorguard on both traces at about the same prompt rate, so that rule is worth trying in the scheduler.

## Limits of the comparison

- In the baselines' favour: their router has exact load, no latency and no log, and it knows which contracted tenant floods, and treats all of its requests as best-effort. Floorguard keeps that tenant's floor too. Its measured added first-token p99 on Azure's trace was 87 ms in the first run, including waits for a slot.
- In Floorguard's favour: the baselines have no prefix-aware placement (4.3 to 4.5% of its prompt tokens were cached on Mooncake's trace). They drop nothing, whereas Floorguard refuses and times out best-effort requests, and so completes a different mix with more output for each prompt token. Do not read its 21 to 32% more output there as efficiency.
- The queue is a model of llm-d's rule, not llm-d, and its throttle counts requests, not KV memory. No real accelerator was used.

## Again at `50f9b303`

The baselines are unchanged. The first run of each trace shared four cores with two other clusters, and the others with six. All six passed the checker.

| Trace | First token p50 ms | p99 ms | Token rate p1 | Output rate | Prompt rate | Useful slot time |
|---|---|---|---|---|---|---|
| Azure | 37, 69, 68 | 150, 206, 230 | 74, 70, 70 | 24,136, 23,413, 23,561 | 123,000 to 127,000 | 98, 98, 97% |
| Mooncake | 301, 367, 313 | 8,264, 8,710, 8,264 | 20, 19, 22 | 9,737, 9,932, 9,334 | 337,000 to 344,000 | 72, 78, 67% |

Azure's p99 follows the cores' load. Run side by side, `663c033e` and this commit logged 124 and 131 ms. In another such pair, both clusters and both generators stalled for 20 s, and both runs failed.

**Useful work on Mooncake's trace stays below the target of 95%, with none wasted.** It counts slot time, and there the accelerator is full before its 32 slots are: the prompt rate is 98 to 100% of unprotected serving's.
Filling the other slots, as that baseline does, adds no throughput, and lowers the token rate's p1 from 20 to 5, against a contract of 15.
