# A cancelled stream was billed without its cached tokens

- **Found by** an independent tester (a model), from reports about vLLM.
- **Symptom.** With 49,900 of 50,000 prompt tokens cached at a weight of 0.1, a cancelled stream cost 50,000 instead of 5,090, as an exact count. The debt refused in-floor requests.
- **Cause.** vLLM reports `cached_tokens` only after the last token, and the worker read an absent count as 0.
- **Fix.** Until the server has stated the count, a stopped stream's whole prompt counts as cached, and the bill is marked as estimated. That also covers a prompt that is itself estimated.
- **Rejected.** Bounding the count by the tenant's earlier prompts: a worker does not see those of other workers on its server, or those before its restart, so the bound could overcharge.
  Asking at the start whether the server reports the count: vLLM omits it when it is 0.
- **Test.** `TestUnknownCachedTokensFavourTheTenant`.
- **Cost.** A tenant that stops a stream on such a server pays the cached weight for an uncached prompt. `estimated_requests` shows how often.
