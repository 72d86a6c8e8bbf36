# A very long prompt withdraws an Ollama worker (open)

- **Found by** a model's review of the journal and the docs.
- **Symptom.** A prompt that takes longer than `--load-timeout` withdraws the worker until it ends. This was shown on a mock.
- **Cause.** Ollama serves nothing during a batch of a prompt, shows no progress, and cannot cancel it.
- **Fix.** None. The worker already closes such a request first. Waiting longer would let a prompt's size hide a real hang. `max_request_tokens` bounds the prompts of contracts.
- **Test.** Expected to fail: `TestPromptBeyondTheLoadTimeoutKeepsOllamaLive`.
- **Considered.** Refusing a prompt whose measured time exceeds `--load-timeout` before it is sent. Ollama caches prefixes without reporting that, so a conversation that has grown turn by turn would be refused
  although its next turn takes seconds. Not built.
- **Measured.** Ollama 0.24 answered 11 probes during a prompt of 69 s, after 0.2 to 15.4 s each. An answer is progress, so the bug needs one such wait, not the whole prompt, to exceed `--load-timeout`.
- **Tried** (experiments/unbounded-ollama-prompt.patch). Only the prompt's size bounds the wait. The test then passes, but the same frozen mock with the same request, taken as a hang, is not found within 30 s instead of 1.6 s.
  Its allowance is 22 minutes. The two cases have the same inputs, so no rule passes both.
