# llama.cpp's speculation showed another tenant's prompt

- **Found by** an independent tester (a model) of clients and model servers.
- **Symptom.** With `--spec-default`, `timings.draft_n` was 6 if another tenant had sent the text, and absent otherwise, in 20 of 20 trials.
- **Cause.** The drafts of `ngram-mod` come from earlier requests, whatever `cache_prompt` is. `ngram-cache` gave the same counts. With `ngram-map-k` and `ngram-map-k4v`, one request had 47 or 0 drafts, depending on its slot's previous prompt (one trial each). `ngram-simple` showed no dependence. Draft models were not tested.
- **Tried.** `speculative.n_max`, `n_min`, `p_min`, `type` and `types` in a request change nothing on build 9222. Removing `draft_n` was not built: the latency and the placeholders in `logprobs` would remain.
- **Fix.** The worker reads the types from a one-token `/completion`, because `/props` always says `none`. With one of the four it offers no capacity, and its problem names the flag. If a proxy refuses that path, it only logs a warning.
- **Test.** `TestLlamaServerThatDraftsFromOtherRequestsIsRefused`.
- **Cost.** Such a server, which 0.3.0 served, must be restarted without the flag before the upgrade.
