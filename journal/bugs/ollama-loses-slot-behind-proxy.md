# Ollama can lose a slot behind a proxy (open for undetected proxies)

- **Found by** a model's review of the journal and the docs.
- **Symptom.** A stopped stream can keep its slot until the runner restarts.
- **Cause.** A race within Ollama when a stream closes. The worker avoids it with an empty line before the close, which a proxy does not forward. A silent stream with tools is also closed without that line.
- **Fix.** Before it measures the cancel delay, the worker looks for a proxy, and then declares `never`. Ollama sends no `Server` or `Via` header, and refuses a foreign `Origin` with 403,
  which becomes 200 if a proxy removes that header because `Connection` names it. A proxy that does neither is still missed, and its operator sets `--cancel-delay never`.
- **Measured** on Ollama 0.24 behind Go's reverse proxy, with 100 stopped streams. Before, and with `--cancel-delay 50ms`, the slots were lost and the worker failed overdue requests until the run was ended (one run each).
  With detection and streams of 200 tokens, every slot worked in 3 of 3 runs. No other real proxy was run.
- **Cost.** Behind a detected proxy nothing is preempted, and a stopped stream keeps its slot to its end.
- **Test.** `TestProxiedOllamaCancelsNoRequest`, `TestDirectOllamaIsNotProxied`. Expected to fail: `TestOllamaBehindAProxyLosesNoSlot`, which now sets a cancel delay to stand for a missed proxy.
- **Examined again,** in Ollama 0.24's source. The slot is lost if the close arrives after the handler has taken one token, while the next is already on its way. Closing in the gap between two tokens would make that rare
  with a slow model, but a proxy's delay and buffers are unknown, and a backlog has no gap. Not built.
- **Tried: a padded body.** Go's server watches for a close only once the body has been read, so 400 KiB of trailing spaces should act like the empty line, through any proxy.
  But Ollama 0.24 kept the connection after such a request, which it does only if it has read nearly all of the body.
