# The scheduler on a second core, again

Figures are from an otherwise idle 32-vCPU guest unless they say otherwise.

## Problem and roofline

The deciding goroutine took 3.0 µs a request at saturation, and 4 µs over HTTP. That limited a shard to 296,000 decisions/s, and kept the goroutine about 90% occupied at the peak. The target of 450,000/s allows 2.2 µs.
A request touches about 3 KB, so one step overflows the second-level cache, and the same benchmark took 2.3 to 6.7 µs with the neighbours' load. The profile is flat, but the scheduler is 38% of it. Without that, 1.9 µs remain, or 530,000/s.

## Options

| Option | Result |
|---|---|
| Non-temporal prefetches, to keep streamed data out of the cache | 4.2, 3.6, 3.1, 3.3 µs against 4.2, 3.7, 2.7, 2.7, run at the same time (shared guest) |
| Input joins the step that waits for the deciding goroutine ([extended-steps.patch](../experiments/extended-steps.patch)) | Alternated by the second at the peak: a p50 of 74.8 against 74.3 ms. **Wrong guess: that this wait is a step of avoidable latency.** A saturated stage only gets larger steps |
| That, without the watchdog's goroutine for each step | 73.7 ms, within the noise |
| Admit every best-effort request first, and queue one that the scheduler would have refused | Not built: it changes who is refused, just when the pool is full |
| Admission with its own counts, a section ahead of the ledger, as in [deciding-stage.md](deciding-stage.md) | Not built: token floors and limits would each need a copy of their rules |
| **The scheduler works three blocks of 32 items behind the leader** | Chosen |

An assured request is logged at once, and assigned when its block returns. A best-effort one is logged then, if nothing can change its class meanwhile. Any other item that could see a pending request first drains the blocks.
The ledger still checks each record, and its rules did not change. The lag is fixed, so the output is the same with or without the helper goroutine, and the simulation runs it without one.
The leader waits for a block inside a call of the scheduler, so a panic or a hang on the helper is contained like any other.

The containment tests, run with every step overlapped, found two mistakes: a faulty `Next` could fill a block without bound, and a spin that read the clock never ended in virtual time.

## Result

`BenchmarkStages`' workload, alternated on 4 shared cores: 1.87, 1.72, 1.73 µs against 2.48, 2.31, 2.39.

| `bin/decisions`, offered/s | `7300bbd` | Before, on another guest | After |
|---|---|---|---|
| 300,000, with the release's floors: p50 / p99, ms | 22 / 46, 24 / 51, and a collapse in the guest's first run | 13 / 58 | 9 / 21 |
| 400,000: decided/s | | | 359,000 |
| 450,000 | | 296,000 | 360,000, 339,000 |
| 1,500,000 | | | 318,000, or 88% of the best |
| CPU µs a decision at 300,000/s: leader, follower | 9.9, 4.6 | 10.9, 2.9 | 14.0, 3.5 |

Each figure is one run of 5 s. The release's benchmark confirms no delivery, and waits 5 s for a decision instead of 1. The runs before the change had the extended steps in the second row above.

In `corvane.yaml`'s peak, switched every 2 s within one run at 4% steal, 144,500 requests/s completed against 134,700. The largest contract's p50 was 95 against 93 ms, and its p90 128 against 145. The seconds of either variant differ by more than that.

**450,000/s is missed.** A saturated step takes 2.8 µs a request, not the 1.9 of the roofline. In the benchmark the leader waits for blocks for a tenth of its time; the rest of the gap was not traced.

## Cost

- About 1 to 3 µs of the leader's CPU time a request, since the helper spins and the steps are smaller. So the guards' CPU time did not fall; it is 23 to 24 µs a request at the peak.
- 3 bytes of unsealed log a request, since an assignment no longer follows its decision, and gateways are named more often.
- About 450 lines.
- With two threads for each guard on 4 saturated cores, 6 to 10% more was decided, but the p99 rose from 86 and 109 ms to 193 and 180: the leader waits for a helper that has lost its core. So it needs six cores, and a step of 256 items.

## A collapse's own cost

In a collapse, 45% of deciding was the sweep over queued tickets. It copied the key of each ticket of a silent gateway into every session's reply. The replies now share one list. That was not timed.
