# A best-effort unary prompt made conforming requests late (partly open)

- **Found by** an independent tester (a model) of clients and model servers. It was also in 0.4.0.
- **Symptom.** On a mock of vLLM, one client's unary chats of 20,000 tokens made 18 of 30 one-token requests late, with a deadline of 300 ms. Streamed, the same prompts made none late.
- **Cause.** The [prompt budgets](../prompt-budgets.md) preempted only streams, because a unary request does not show when its prompt has been read.
- **Fix.** Until its estimated end, a unary prompt is preempted like a stream's, if a conforming job shows the delay: a stream lacks its first token or its credit, or a unary job has outlasted its `max_tokens` at 30 ms each.
- **First attempt** (`experiments/preempt-unary-prompts-by-estimate.patch`). It did not require that evidence of a unary job. On a server ten times as fast as the estimate, it preempted nearly every best-effort request for no gain.
- **Cost.** As for streams, a prompt that is longer than the gaps between conforming requests no longer completes.
- **Open.** A conforming unary request with a large `max_tokens` or none gives no evidence in time. A prompt that outlasts its estimate counts as read. A one-token probe would show both, and was not built.
- **Tests.** `TestUnaryPromptIsPreemptedOnlyWhileItDelaysAnother`, `TestUnaryJobPreemptsAUnaryPromptOnlyOnceItShouldHaveEnded`. Expected to fail: `TestUnaryPromptDelaysNoUnaryJobWithoutATokenLimit`, `TestUnaryPromptThatOutlastsItsEstimateIsPreempted`.

Real processes, one run each. The cells are late conforming requests, and completed best-effort ones.

| Load | Before | First attempt | Fix |
|---|---|---|---|
| The tester's, 30 requests | 18, 17 | 0, 2 | 0, 2 |
| The same on `dev --batching`, 60 streams | 27, 21 | 0, 3 | 0, 3 |
| 16 tokens, deadline 800 ms | 8, 16 | Not run | 0, 3 |
| A server ten times as fast, 30 tokens, deadline 600 ms | 0, 27 | 0, 3 | 0, 26 |

With four best-effort clients, one run of the first attempt had 30 of 30 late and no preemption, as before it. Five other clusters were starting on its three cores, so the measured cancel delay was probably too long for the deadline. Two repeats, and one with the fix, had none late.

Simulated, with 16 servers, unary best-effort requests and one seed. The cells are late requests, and thousands of tokens a second. The late unary requests are those of [long contexts](long-contexts-delay-unary-requests.md); the fix preempted only two jobs in each of those runs.

| Contract, flood | Before | First attempt | Fix |
|---|---|---|---|
| Long streams, 0.3 | 0, 237 | 0, 239 | 0, 239 |
| Long streams, 10 | 1, 287 | 1, 287 | 1, 287 |
| Long unary requests, 0.3 | 99, 195 | 81, 187 | 81, 195 |
| Long unary requests, 10 | 139, 219 | 152, 206 | 169, 215 |
| Streamed chats, 10 | 0, 300 | 0, 300 | 0, 300 |
| Unary chats, 10 | 3, 148 | 3, 148 | 2, 146 |

`scenarios/tokens`, which are nearly all streams, with this fix and the two of embeddings. One run each, all four at once on three cores. The late requests were not traced; Mooncake has failed by one request in about a third of its earlier runs.

| Scenario | Useful work in the flooded phases before, % | After, % | Late before, after |
|---|---|---|---|
| `azure.yaml` | 95.3, 95.4, 95.0 | 94.5, 95.5, 95.6 | 1, 0 |
| `mooncake.yaml` | 60.3, 82.9, 88.6 | 62.9, 81.2, 88.8 | 0, 1 |
