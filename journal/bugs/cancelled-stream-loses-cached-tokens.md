# A cancelled stream was billed without its cached tokens

- **Found by** an independent tester (a model), from reports about vLLM.
- **Symptom.** With 49,900 of 50,000 prompt tokens cached at a weight of 0.1, a cancelled stream cost 50,000 instead of 5,090, as an exact count. The debt refused in-floor requests.
- **Cause.** vLLM reports `cached_tokens` only after the last token, and the worker read an absent count as 0.
- **Fix.** Until the server has stated the count, a stopped stream's whole prompt counts as cached, and the bill is marked as estimated. That also covers a prompt that is itself estimated.
- **Rejected.** Bounding the count by the tenant's earlier prompts: a worker does not see those of other workers on its server, or those before its restart, so the bound could overcharge.
  Only asking at the start whether the server reports the count: vLLM omits it when it is 0.
- **Corrected after a review** (by a model). On a server that never reports the count, a stopped stream became cheaper than a whole one. An absent count is now 0 if no probe and none of the first 4 responses had one, until any response has.
  A server that omits 0, and whose blocks exceed the probes' prompt, can then overcharge a stopped stream until its first cached response ends.
- **Test.** `TestUnknownCachedTokensFavourTheTenant`, `TestStoppedStreamHasNoCachedTokensOnAServerThatReportsNone`.
- **Cost, and open.** Where the count comes only at the end, a tenant that stops each stream pays the cached weight for new prompts, in its bill and against its token floor. `estimated_requests` shows how often.
  Charging the floor in full is the bug above. Expected to fail: `TestStoppedStreamIsChargedForItsUncachedPrompt`.
