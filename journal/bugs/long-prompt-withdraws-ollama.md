# A very long prompt withdraws an Ollama worker (open)

- **Found by** a model's review of the journal and the docs.
- **Symptom.** A prompt that takes longer than `--load-timeout` withdraws the worker until it ends. This was shown on a mock.
- **Cause.** Ollama serves nothing during a prompt, shows no progress, and cannot cancel it.
- **Fix.** None. The worker already closes such a request first. Waiting longer would let a prompt's size hide a real hang. `max_request_tokens` bounds the prompts of contracts.
- **Test.** Expected to fail: `TestPromptBeyondTheLoadTimeoutKeepsOllamaLive`.
- **Considered.** Refusing a prompt whose measured time exceeds `--load-timeout` before it is sent. Ollama caches prefixes without reporting that, so a conversation that has grown turn by turn would be refused
  although its next turn takes seconds. Not built.
