# A starting worker delays the others on its server (open)

- **Found by** an independent reviewer (a model) of the fixes for model servers.
- **Symptom.** While a second worker started with `--cancel-delay never`, 10 to 14 of 100 requests missed a deadline of 300 ms. With an embedding model and no flag, 1 did.
- **Cause.** The worker doubles a prompt until it takes 300 ms, and sends it twice. It does not know of other workers.
- **Open.** No fix is shipped. Without the measurement, best-effort prompts have no limit, which made 32 to 39 of 40 requests late, and not only during a start (`cancel-delay-removes-prompt-limit.md`). Shorter probes would underestimate long prompts.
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

## One prompt in increments: a prototype, not shipped

`promptincrements.go` in `experiments/prompt-probes.patch` extends one prompt by about 25 ms at a time, and sums the times. The server's cache has the earlier words, so each probe is short, and the sum still includes attention.
If a repetition is not faster, it assumes that there is no cache, and sends whole prompts as before.

Real servers with the tests' model, beside another client that sends one word every 20 ms. Ten runs of each method, alternately:

| Server, method | Runs that found the cache | The other client's longest request, ms | Estimate, ms for each word |
|---|---|---|---|
| llama.cpp, whole prompts | | 304 to 1,112 | 1.0 to 1.9, at 256 or 512 words |
| llama.cpp, increments | 8 of 10 | 28 to 44 | 0.9 to 1.2, at 264 to 344 words |
| Ollama 0.24, whole prompts | | 321 to 779 | 1.9 to 3.5, at 256 words |
| Ollama 0.24, increments | 2 of 10 | 89 and 102 | 4.7 and 3.4, at 77 and 90 words |

It works on llama.cpp in most starts, with an estimate that is up to half lower, partly because it stops at a shorter prompt. On Ollama the other client's requests probably take the slot that has the prefix, so it fails exactly when the server is shared.
An embedding model has no such cache, and neither has the test's mock, where the longest probe still takes 384 ms. A rule that helps in some starts on one server, and lowers a lasting limit's estimate there, was not worth a second method.
