# Reasoning that a template drops made conforming requests late

- **Found by** an independent tester (a model) of [an earlier fix](earlier-reasoning-blocks-ollama.md). The developer found the second symptom in a review of the uses of `PromptTokens`.
- **Symptom.** On llama.cpp, a chat of 123 tokens with 7,000 words of earlier reasoning preempted no best-effort prompt: up to 13 of 24 were late. On a mock of Ollama, such chats kept their slots for 9 s after preemption: 26 of 40 requests of another contract were late.
- **Cause.** Both rules need the lower bound of a prompt, but used `PromptTokens`, which includes that reasoning.
- **Fix.** They use `GetMinPromptTokens`. After that time, probes find whether the server still reads a closed prompt.
- **Cost.** With a template that keeps the reasoning, such a chat can preempt a shorter lent prompt, and only probes hold its slot while the server reads the reasoning of a closed request.
- **Test.** `TestEarlierReasoningDoesNotPreventPromptPreemption`, `TestEarlierReasoningHoldsAClosedSlotOnlyWhileTheServerReadsIt`.
