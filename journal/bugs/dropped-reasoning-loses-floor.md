# Reasoning that the template drops took a request out of its floor

- **Found by** an independent tester (a model) of clients and model servers.
- **Symptom.** A chat of 132 tokens was best-effort under `max_request_tokens: 300`, because an earlier assistant message still had its `reasoning_content`.
- **Cause.** The gateway counted all reasoning, but chat templates drop that of earlier turns.
- **Fix.** It counts only the reasoning after the last user message.
- **Cost.** With a template that keeps earlier reasoning, that text does not count towards `max_request_tokens`. `max_request_bytes` bounds it.
- **Test.** `TestPromptTokensCountContentAndNoEncoding`.
