# Ollama can lose a slot behind a proxy (open)

- **Found by** a model's review of the journal and the docs.
- **Symptom.** A stopped stream can keep its slot until the runner restarts.
- **Cause.** A race within Ollama when a stream closes. The worker avoids it with an empty line before the close, which a proxy does not forward. A silent stream with tools is also closed without that line.
- **Fix.** None. Never cancelling avoids it, but ends preemption, and the worker cannot tell that a transparent proxy is there. Operators set `--cancel-delay never`.
- **Test.** Expected to fail: `TestOllamaBehindAProxyLosesNoSlot`.
