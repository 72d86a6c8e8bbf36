# A prompt above the context with `n: 2` aborted llama.cpp

- **Found by** an independent tester (a model) of clients and connectors.
- **Symptom.** After 1 to 8 such best-effort requests the server exited with SIGABRT, and in-floor requests got 502.
- **Cause.** A defect of the server, which refuses the prompt after it has given slots to the other choices. The worker forwarded the request.
- **Fix.** With `n` above 1, the worker has the server tokenize each prompt, and answers with the server's own 400 if one does not fit a slot.
- **Test.** `TestLlamaServerGetsNoPromptAboveItsContextWithSeveralChoices`, `TestLlamaServerGetsOneChoiceFirstOfAPromptWithMedia`.
- **Cost.** Such a request first makes one or two local calls, and one more for each long prompt.
  `/tokenize` counts no media, so a chat with media runs its first choice alone, and takes about twice as long.
- **Media in a text completion,** which a model's review of this journal listed as open, also run one choice of each prompt first (`TestLlamaServerGetsOneChoiceFirstOfATextCompletionWithMedia`).
  That was tested on the parts that the worker sends, without a multimodal model. A unary request already gets one sequence in each part.
