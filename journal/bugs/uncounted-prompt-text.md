# Tool parameters and `Content` counted as no tokens (partly open)

- **Found by** an independent tester (a model) of model servers.
- **Symptom.** A long best-effort prompt ran on Ollama, and made 17 to 23 of 30 in-floor requests late. 2,826 tokens stayed assured under a limit of 50.
- **Cause.** The gateway skipped schemas, and matched keys by exact case, which Ollama does not.
- **Fix.** It counts schemas, reasoning, documents and long labels, with nested keys in any case. Now 0 of 30 are late. **Open:** the count is still a lower bound. An exact one needs each model's tokenizer, and a higher estimate would take the floor from requests within their limit.
- **Test.** `TestPromptTokensCountContentAndNoEncoding`. Expected to fail: `TestPromptOverMaxRequestTokensIsNeverAssured`.
- **Cost.** Requests with tools reach `max_request_tokens` sooner.
