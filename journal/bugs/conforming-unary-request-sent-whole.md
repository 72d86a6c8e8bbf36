# llama.cpp got some conforming unary requests with all their choices at once

- **Found by** a model's review of the worker; it was a known issue.
- **Symptom.** With `verbose`, or with tools and `logprobs`, three prompts ran on a worker of two slots. Several choices of a chat with media were also sent together, which aborts the server if the media exceed its context.
- **Cause.** Only streams are sent in parts, and these requests stayed unary. The search for media also read the first of a repeated key, where the server reads the last.
- **Fix.** A request that needs parts always runs as a stream, and the search reads the last key.
- **Cost.** Such a response is [rebuilt](rebuilt-unary-response.md), so it lacks the unary verbose output and the `logprobs` of a tool call's syntax.
- **Test.** `TestConformingUnaryRequestStaysWithinTheSlotsOnLlamaCpp`. `TestLlamaServerGetsOneChoiceFirstOfAnyChatWithMedia` checks the first part; it runs no multimodal model.
