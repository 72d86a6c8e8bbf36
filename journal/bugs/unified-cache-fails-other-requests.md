# One prompt fails every request in llama.cpp's unified KV cache (partly open)

- **Found by** an independent tester (a model) of clients.
- **Symptom.** With the server's default slots and a context of 8,192, a best-effort prompt of 8,000 tokens failed another tenant's assured stream in 9 of 9 trials.
- **Cause.** Without `--parallel`, the slots share one cache, and the server fails every running request when that is full. The worker does not bound the sum of its jobs' tokens.
- **Tried.** A bound needs to know that the cache is shared. `/props`, `/slots`, `/v1/models` and `/metrics` of a server with one cache of 8,192 tokens, and of one with four such caches, differed only in the model's path and the random marker.
- **Not built.** A probe that fills the context would itself fail the requests of workers that share the server. Assuming a shared cache would run requests without `max_tokens` one at a time on every llama.cpp.
- **Built and undone** (`b6c0615`). One-token probes detected the shared cache, prompts waited until they fitted, and preemptible requests yielded. The tester's script passed.
  A reviewer (a model) then showed harm in plain use: the server caps the size that it reports, the output of a unary request can only be estimated, and the size went stale in a restart.
  Conforming requests waited 14 to 21 s where they had taken 0.5 s.
- **Fix.** Only the detection came back: the worker refuses such a server unless it has `--allow-shared-cache`. Requests never wait, so none of that harm returns, and a restart is learned again.
- **Cost.** `llama-server` without `--parallel` is refused, with a message that names the flag. Four more one-token probes at each start, or ten for a shared cache.
- **Open.** The probe sees that the server clears its idle slots, so `--no-cache-idle-slots`, `--cache-ram 0` or other workers' requests can hide the shared cache.
- **Test.** `TestLlamaServerWithAUnifiedCacheIsRefused`. Expected to fail, with the first of those flags: `TestLongPromptFailsNoOtherRequestInAUnifiedCache`, `TestConformingOutputFailsNoOtherRequestInAUnifiedCache`.
