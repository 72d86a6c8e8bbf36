# A starting worker delays the others on its server (open)

- **Found by** an independent reviewer (a model) of the fixes for model servers.
- **Symptom.** While a second worker started with `--cancel-delay never`, 10 to 14 of 100 requests missed a deadline of 300 ms. With an embedding model and no flag, 1 did.
- **Cause.** The worker doubles a prompt until it takes 300 ms, and sends it twice. It does not know of other workers.
- **Open.** No fix was built. Without the measurement, best-effort prompts have no limit, which made 32 to 39 of 40 requests late, and not only during a start (`cancel-delay-removes-prompt-limit.md`). Shorter probes would underestimate long prompts.
- **Test.** Expected to fail: `TestStartingWorkerDoesNotDelayASharedServer`.
