# Without a measured cancel delay, best-effort prompts had no limit

- **Found by** an independent tester (a model) of clients and model servers.
- **Symptom.** On Ollama with `--cancel-delay`, or with a model that answers in one word, 32 to 39 of 40 conforming requests were late.
- **Cause.** The time of a prompt was measured only after a successful measurement of the cancel delay.
- **Fix.** Ollama is known not to cancel a prompt, so the worker times its prompts in any case, without closing one. It does the same for llama.cpp if the delay is `never`. No request is late in the three cases.
- **Test.** `TestPrefillTokenTimeIsKnownWithoutAMeasuredCancelDelay`.
- **Cost.** Such a worker times prompts as it starts, and long best-effort prompts need a worker beyond the reserve.
