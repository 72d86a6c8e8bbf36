# A system message after the first turn got 400

- **Found by** an independent tester (a model), from reports about other projects.
- **Symptom.** Coding agents send such messages, and Qwen3.5's template refuses them. Other templates drop them.
- **Cause.** The translation kept the role at its index.
- **Fix.** It becomes a user's message at that index. The same function dropped a user's message with `content: []`, which made the previous answer a prefill; it now stays.
- **Rejected.** Moving the text into the first system message: a reminder in each turn would invalidate the whole cached prefix, and a last one would leave a prefill.
- **Test.** `TestOnlyTheFirstMessageHasTheSystemRole`, `TestEmptyUserMessageEndsThePreviousAnswer`.
- **Cost.** A template that supports later system messages no longer gets them with that role, except through `/v1/chat/completions`.
