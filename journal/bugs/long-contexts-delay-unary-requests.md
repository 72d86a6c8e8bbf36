# Long contexts made unary requests late (open)

- **Found by** `scenarios/tokens/mooncake.yaml`, and then by the simulation of long conversations.
- **Symptom.** In a tenfold flood, 10% of the covered unary requests were late.
- **Cause.** Each step reads the contexts of all running jobs, and no budget counted those.
- **Attempt** (`experiments/preempt-long-contexts.patch`, undone). The worker measures an idle step as it starts, and the cost of a token of context from its streams, whose steps are also those of a unary job.
  It assumes the longest job that P7 covers, and preempts the longest best-effort contexts at the last time that still saves it. A stream's prompt that can no longer be rejected also waits for the unary jobs' budgets.
- **Cost.** 4.6% of the tokens a second in that flood, and 3% of the slot time is wasted, on about three preemptions for each unary request. Ignoring `max_tokens` cost another 7% in one variant. No real accelerator was measured.
- **With it,** 4.2% were still late. In each case that was traced, an assured prompt of about 50,000 tokens or more had started beside the job, or assured contexts alone had made the steps 1.5 to 2.4 times as long.
  Both are protected, so only placement can help, and a unary job then needs a nearly empty worker.
- **Why it was undone.** `mooncake.yaml` showed no gain: 4 of 6 runs passed with it, and 2 of 2 without. An independent tester (a model) of the batching fixes also broke its estimate in both directions.
  One stall of the server's output for 0.5 s made the next sample so short that the idle step collapsed, and streams with short contexts were preempted on a server whose steps do not depend on contexts.
  With steps of 30 ms, or only unary best-effort jobs, no sample had enough steps, so it preempted nothing. A better estimate would still leave the 4.2%, and the cost.
  The patch includes the waits of assured prompts, which were never measured alone.
- **Test.** Expected to fail: `TestUnaryRequestsBesideLongContextsMeetTheirDeadlines`.

## Options

Simulated: 16 servers of the 8B profile, one unary request a second, and a deadline of 5 s. Streams are slow if they miss their token rate.

| 24 seeds | Late unary, of 2,000 | Late and slow streams, of 29,900 | Tokens/s |
|---|---|---|---|
| Before | 198 | 13, 164 | 275,000 |
| **Preemption, and the wait of prompts** | 85 | 19, 153 | 262,000 |
| That, and a unary job is rejected early where assured contexts would make it late | 70 | 24, 193 | 258,000 |

| 12 other seeds; each row adds to the one above | Late unary, of 945 | Late and slow streams, of 15,000 | Tokens/s |
|---|---|---|---|
| Before | 95 | 9, 82 | 278,000 |
| Preemption, and the wait of prompts | 36 | 10, 71 | 264,000 |
| Early rejection of any job that would make a unary one late | 30 | 4, 113 | 261,000 |
| 12 early rejections instead of 3; unary prompts wait too; a prompt estimated at over 7/8 of its deadline starts only within the budgets | 12 | 6, 52 | 261,000 |

The last row was the best of about 25 variants on those seeds, and was not kept. With unary chats and a deadline of 3 s, a variant with the wait of unary prompts had 439 of 7,825 late instead of 2, and 12 rejections doubled the assignments.
Its last rule makes long conforming prompts [time out](long-prompt-slows-young-streams.md). Without these two, 12 rejections gave 25 of 981 late, but 134 slow streams instead of 71, close to the limit of P10. The rejections are in `experiments/unary-context-rejections.patch`, which needs the first patch.

A wrong guess was that the shortest sampled step shows the idle time. Under a flood from the start no step is idle, so it is measured before the worker gets jobs.

## Real clusters

`scenarios/tokens/mooncake.yaml` on three cores of a shared machine. It still does not pass reliably, and these few runs show no gain.

| Build | Runs that pass | Useful work in the three flooded phases, % | Wasted, % |
|---|---|---|---|
| Before, one run at a time | 2 of 2; 1 of 3 in the earlier runs | 56 to 60, 74 to 75, 85 to 87 | Up to 0.2 |
| Preemption, one run at a time | 2 of 3 | 55 to 60, 70 to 75, 81 to 86 | Up to 4.4 |
| **And the two rules below**, three runs at once | 4 of 6 | 52 to 66, 74 to 87, 80 to 88 | Up to 4.3 |

Both late requests of the second row were unary, beside an assured prompt of 99,000 tokens that P7 did not cover. One such prompt was accepted while the unary job was still queued, and the other started after waiting for a quarter of its deadline.
So the patch counts queued unary jobs for the early rejection, and a prompt estimated at over two thirds of its deadline waits for a running one as long as its assignment allows.
In 18 simulated seeds that changed 61 late of 1,500 to 54, and 115 slow streams of 22,300 to 137, which is within the variation between variants.
Of the last row's failures, one was a single late request, and the other a violation of P10. Neither was traced.

On `1efb8982`, two runs of three passed. The third had [another cause](credit-wait-makes-a-long-prompt-late.md).
