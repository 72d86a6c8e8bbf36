# Ollama can lose a slot behind a proxy (open)

- **Found by** a model's review of the journal and the docs.
- **Symptom.** A stopped stream can keep its slot until the runner restarts.
- **Cause.** A race within Ollama when a stream closes. The worker avoids it with an empty line before the close, which a proxy does not forward. A silent stream with tools is also closed without that line.
- **Fix.** None. Never cancelling avoids it, but ends preemption, and the worker cannot tell that a transparent proxy is there. Operators set `--cancel-delay never`.
- **Test.** Expected to fail: `TestOllamaBehindAProxyLosesNoSlot`.
- **Examined again,** in Ollama 0.24's source. The slot is lost if the close arrives after the handler has taken one token, while the next is already on its way. Closing in the gap between two tokens would make that rare
  with a slow model, but a proxy's delay and buffers are unknown, and a backlog has no gap. Not built.
