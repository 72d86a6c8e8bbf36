# The tool runner of Anthropic's SDK failed with its defaults

- **Found by** an independent tester (a model) of the APIs.
- **Symptom.** `toolRunner` got 400 for its field `thread`.
- **Cause.** A thread is stored state. The SDK continues without one only if the error has `details.error_code: "thread_unsupported_request"`.
- **Fix.** The gateway refuses the field with that member, before admission.
- **Test.** `TestResponsesAndMessages` runs four turns of `toolRunner`, openai's `runTools` and the AI SDK's three providers, unary and streamed.
- **Not fixed.** With its defaults, the AI SDK's provider for `/v1/responses` sends earlier text and reasoning as `item_reference`. Its source has no fallback on an error, and ignores the response's `store: false`.
  An ID cannot carry the text, because a stream sends the ID first. So it gets the 400 that names the option. With that option it omits reasoning, unless that is encrypted.
- **Cost.** One refused request for each loop.
