# A long conforming prompt slows young streams (open)

- **Found by** the simulation of [prompt budgets](../prompt-budgets.md).
- **Symptom.** 0.2 to 0.3% of the assured streams miss their token rate in a flood of long conversations.
- **Cause.** A prompt that three workers have rejected starts without the streams' credit.
- **Open.** No attempt removed it, and each made other requests late or fail. A prompt of several seconds needs a worker without young streams, so one must be drained for it while its deadline and `queue_timeout` run.
- **Test.** Expected to fail: `TestLongConformingPromptLeavesAStreamItsTokenRate`.

Simulated, with 12 seeds and about 15,000 covered streams. A request that never started counts as late.

| Attempt | Slow | Late |
|---|---|---|
| None | 35 | 0 |
| 12 early rejections instead of 3 | 46 | 5 |
| A prompt never starts without credit if its upper estimate exceeds 7/8 of its deadline; two thirds | 25; 24 | 6; 21 |
| Two thirds, and 12 rejections | 8 | 16 |
| Two thirds by a lower estimate; with 12 rejections | 28; 20 | 7; 13 |
| By the lower estimate, it waits on one worker until `queue_timeout`, and then starts | 20 | 3 |

P7 allows a tenth of the misses that P10 does, so the exchange is a loss. The last row also lets one contract's prompts close workers to new deadlines for that long.
The second to fifth rows are a few lines each. The last is in `experiments/uncovered-prompts-wait.patch`.
