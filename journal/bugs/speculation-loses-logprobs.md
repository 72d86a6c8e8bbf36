# A rebuilt response lost the logprobs of drafted tokens (their IDs are open)

- **Found by** an independent tester (a model) of clients and model servers.
- **Symptom.** With speculative decoding, a best-effort unary chat of 200 tokens had 1 entry, and the server's own response 200.
- **Cause.** llama.cpp computes no probabilities in a speculative step. Its unary response has a placeholder for each such token, and its stream has nothing.
- **Fix.** The worker adds the same placeholder, with the event's text. **Open:** no event has the token's `id`, also with `return_tokens` and `verbose`, and a text does not determine it.
- **Test.** `TestRebuiltResponseHasTheLogprobsOfDraftedTokens`. Expected to fail: `TestRebuiltResponseHasTheIDsOfDraftedTokens`.
- **Cost.** None.
