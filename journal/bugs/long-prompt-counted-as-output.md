# A new leader's unary requests were preempted within `max_request_tokens`

- **Found by** an independent tester (a model) who reviewed the fixes for model servers.
- **Symptom.** On Ollama, before 16 completions, 4 of 4 assured unary chats with a long prompt and a short answer got 503 `preempted`.
- **Cause.** [An earlier fix](hidden-tokens-of-a-new-leader.md) compared a job's whole age with the measured time of its output alone, without a margin.
- **Fix.** The worker adds the measured time of such a prompt in every slot, and a margin of 1.5.
- **Cost.** A unary request that is over its limit keeps its slot that much longer, under any leader.
- **Open.** A worker measures prompts only on a server that cannot cancel them, and nothing with `--cancel-delay`. Elsewhere a new leader's job can still be preempted during a slow prompt, once it has outlasted its deadline. Longer prompts of other jobs can have the same effect on Ollama.
- **Tried.** No estimate at all before 16 completions, with the job counted in its share meanwhile. Small contracts, whose shares round up to a slot each, then held a whole worker: in
  `TestRequestOverMaxRequestTokensLosesItsProtection`, another contract's request took 9.1 s with a deadline of 1 s. Without a measurement, a slow prompt and a long hidden output look the same. P7 covers the waiting request, and not one that has outlasted its deadline, so this was undone.
- **Test.** `TestOutputLimitAllowsForThePromptsOfAllSlots`; for the open part, `TestOutputLimitAllowsForAnUnmeasuredPrompt`, which is expected to fail.
- **A changed test.** The margin moved the case of `TestJobIsPreemptedOnlyOverItsOutputLimit` that expects a preemption from 6 s to 8 s, and added one at 7 s that expects none. An independent tester (a model) judged that a change of behaviour, and not the repair of a wrong test: such a job now holds its slot for longer.
