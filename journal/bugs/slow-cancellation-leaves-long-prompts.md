# With a slow cancellation, a long best-effort prompt still delays a contract (open)

- **Found by** an independent tester (a model) of [the preemption of unary prompts](unary-prompt-delays-contract.md), which does not cover this case.
- **Symptom.** With a cancel delay of 100 ms and a deadline of 300 ms, unary best-effort chats of 20,000 tokens made 18 of 30 one-token requests late, as before that change. Streamed, they made 21 of 30 late, in one run.
- **Cause.** With a cancel delay over a quarter of the deadline, the leader sets no `Preempt`, which the prompt budgets require. It keeps a reserve of slots instead, but the worker still starts a long prompt if the server has no other, and that delays every slot.
- **State.** Open, and found after the release's code was final. No fix was tried. Such a worker would have to refuse long best-effort prompts, or preempt them although part of the deadline is then lost.
- **Test.** `TestPromptDelaysNoContractWithASlowCancellation`, expected to fail.
