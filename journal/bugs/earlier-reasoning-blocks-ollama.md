# A best-effort chat with earlier reasoning blocked Ollama

- **Found by** an independent tester (a model) who reviewed the fixes for model servers.
- **Symptom.** One best-effort chat with 12 kB of `reasoning` before its last user message made 40 of 40 conforming requests late or failed.
- **Cause.** [An earlier fix](dropped-reasoning-loses-floor.md) removed that reasoning from the one count that served both as the lower bound for `max_request_tokens` and as the estimate for lending and timeouts.
- **Fix.** `PromptTokens` has all reasoning again. `EarlierReasoningTokens` is subtracted only for `max_request_tokens`, estimated bills and [other lower bounds](dropped-reasoning-delays-conforming-requests.md).
- **Cost.** On Ollama, a best-effort chat can get 429 for reasoning that its template drops. The new field extends node protocol 6, shard entry 4 and snapshot 3, and takes no byte without such reasoning.
- **Test.** `TestEarlierReasoningCountsForCostButNotForContractLimit`.
