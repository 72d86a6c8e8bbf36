# One prompt fails every request in llama.cpp's unified KV cache (partly open)

- **Found by** an independent tester (a model) of clients.
- **Symptom.** With the server's default slots and a context of 8,192, a best-effort prompt of 8,000 tokens failed another tenant's assured stream in 9 of 9 trials.
- **Cause.** Without `--parallel`, the slots share one cache, and the server fails every running request when that is full. The worker did not bound the sum of its jobs' tokens.
- **Tried.** A bound needs to know that the cache is shared. `/props`, `/slots`, `/v1/models` and `/metrics` of a server with one cache of 8,192 tokens, and of one with four such caches, differed only in the model's path and the random marker.
- **Not built.** A probe that fills the context would itself fail the requests of workers that share the server. Assuming a shared cache would run requests without `max_tokens` one at a time on every llama.cpp.
- **Fix.** By default, only a server with a shared cache clears its idle slots when a request starts. One-token probes of two slots show that in `timings.cache_n`: 0 instead of 43.
  The worker then sums its calls' tokens. A prompt that does not fit waits, a conforming one preempts others, and growing output preempts the largest call of the lowest priority.
  The tester's case went from 5 of 5 failed assured streams to 0 of 5, and each long prompt completed too.
  Beside three best-effort clients with prompts of up to 3,800 tokens in a cache of 4,096, 19 of 19 assured requests failed before, and 0 of 59 after.
- **Built and replaced.** Tokenizing every prompt raised a short request's median from 12 to 20 ms on loaded cores. The worker now asks only when an upper bound from the body's size does not fit, which gave 13 to 14 ms in separate runs.
  With a unary request's hidden output estimated from its time alone, 1 of 35 assured requests failed. The estimate now also follows the streams' tokens.
- **Cost.** Up to seven more probes when a worker learns llama.cpp. Near a full cache, a request can wait or be preempted although it would just have fitted: each sequence has a headroom of up to 64 tokens, and hidden output is an estimate.
- **Test.** `TestLongPromptFailsNoOtherRequestInAUnifiedCache` and the others in `sharedcache_test.go`.
- **Open.** Conforming requests are not preempted, so their output can fill the cache, and the tokens of media are unknown. Nothing is detected with `--cache-ram 0`, or if `--slots` is below the server's, where another worker's request could look like a cleared slot.
  Expected to fail: `TestConformingOutputFailsNoOtherRequestInAUnifiedCache`.
