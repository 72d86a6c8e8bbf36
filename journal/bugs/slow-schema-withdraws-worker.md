# A slow schema withdrew a healthy worker without a probe

- **Found by** an independent tester (a model) of model servers.
- **Symptom.** 10 of 10 in-floor requests were refused while llama.cpp compiled one best-effort schema.
- **Cause.** Constant counters counted as a hang, and the full worker had no slot for a probe.
- **Fix.** Constant counters start a probe without a slot, and only its result counts.
- **Test.** `TestConstantCountersAreNoHangWhileAProbeIsAnswered`.
- **Cost.** A server that generates nothing can get a one-token request beyond `--slots`.
