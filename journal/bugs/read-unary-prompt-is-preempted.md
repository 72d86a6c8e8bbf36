# A unary request is preempted after its prompt has been read (open)

- **Found by** an independent tester (a model) of [the preemption of unary prompts](unary-prompt-delays-contract.md), of which it is a regression.
- **Symptom.** A best-effort client repeated a unary chat with 20,000 cached tokens. A contract sent two one-token requests a second, with 1,500 words and a deadline of 500 ms, or 3,000 words and 1 s.
  All 29 best-effort requests were preempted. Before the change 23 completed, and no conforming request was late.
- **Cause.** `getPromptBudgetEnd` takes a conforming job that has not ended after an eighth of its deadline as evidence of a delay, even if its own prompt needs that long. The best-effort prompt counts as unread, because its estimate ignores `CachedTokens`.
- **State.** Open, and found after the release's code was final. No fix was tried. The change stays: it costs unbilled best-effort work, and without it conforming requests are late.
  Adding the conforming job's own prompt time to its wait would avoid it, and would also delay the preemptions that are needed.
- **Test.** `TestCachedUnaryPromptIsNotPreemptedDuringAConformingJobsOwnPrompt`, expected to fail.
