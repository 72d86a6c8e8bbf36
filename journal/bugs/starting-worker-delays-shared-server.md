# A starting worker delays the others on its server (open)

- **Found by** an independent reviewer (a model) of the fixes for model servers.
- **Symptom.** While a second worker started with `--cancel-delay never`, 10 to 14 of 100 requests missed a deadline of 300 ms. With an embedding model and no flag, 1 did.
- **Cause.** The worker doubles a prompt until it takes 300 ms, and sends it twice. It does not know of other workers.
- **Open.** No fix was built. Without the measurement, best-effort prompts have no limit, which made 32 to 39 of 40 requests late, and not only during a start (`cancel-delay-removes-prompt-limit.md`). Shorter probes would underestimate long prompts.
- **Test.** Expected to fail: `TestStartingWorkerDoesNotDelayASharedServer`.

## Shorter probes, measured

Real llama.cpp with the tests' model, on three busy cores. Each cell is the least of three prompts, in ms for each word. The longest prompt that stays clearly within 75 ms has 64 words, and the worker now stops at 512.

| Run | 32 words | 64 | 512 | 512, extrapolated from the first two |
|---|---|---|---|---|
| 1 | 0.26 | 0.54 | 1.27 | 4.5 |
| 2 | 0.19 | 0.40 | 1.41 | 3.4 |
| 3 | 0.22 | 0.35 | 1.40 | 2.1 |

The short probe's own time is 2.3 to 4 times too low, so best-effort prompts would exceed their limit for as long as the worker runs. Its extrapolation is 1.5 to 3.5 times too high, which refuses prompts that fit.
Either error lasts, and the delay that it avoids takes a few seconds, so neither was built into the worker.
