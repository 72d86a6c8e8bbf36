# A cancelled stream is billed without its cached tokens (open)

- **Found by** an independent tester (a model), from reports about vLLM.
- **Symptom.** With 49,900 of 50,000 prompt tokens cached at a weight of 0.1, a cancelled stream cost 50,000 instead of 5,090, as an exact count. The debt refused in-floor requests.
- **Cause.** vLLM reports `cached_tokens` only after the last token, and the worker reads an absent count as 0.
- **Built and undone.** Until the server had stated the count, a stopped stream's whole prompt counted as cached. The tester's script passed. A review (by a model) showed that stopping each stream was then cheaper than finishing it.
  A second version applied the rule only on servers that report the count. There a tenant still got 8.2 times its token floor with new prompts, at other contracts' cost, which is worse than the overcharge.
- **Rejected.** Bounding the count by the tenant's earlier prompts: a worker does not see those of other workers on its server, or those before its restart.
- **Not built.** A bill in the tenant's favour beside a full charge to the floor. It needs a second count in the outcome and a new ledger rule, and leaves the refusals.
- **Kept.** Such a bill is marked as estimated.
- **Test.** `TestStoppedStreamWithoutACachedCountIsEstimated`. Expected to fail: `TestStoppedStreamIsNotChargedForItsCachedPrompt`.
