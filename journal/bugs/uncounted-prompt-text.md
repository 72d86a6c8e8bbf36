# Tool parameters and `Content` counted as no tokens (partly open)

- **Found by** an independent tester (a model) of model servers.
- **Symptom.** A long best-effort prompt ran on Ollama, and made 17 to 23 of 30 in-floor requests late. 2,826 tokens stayed assured under a limit of 50.
- **Cause.** The gateway skipped schemas, and matched keys by exact case, which Ollama does not.
- **Fix.** It counts schemas, reasoning, documents and long labels, with nested keys in any case. Now 0 of 30 are late. **Open:** the count is still a lower bound. An exact one needs each model's tokenizer, and a higher estimate would take the floor from requests within their limit.
- **Test.** `TestPromptTokensCountContentAndNoEncoding`. Expected to fail: `TestPromptOverMaxRequestTokensIsNeverAssured`.
- **Cost.** Requests with tools reach `max_request_tokens` sooner.

## No count without the tokenizer can be exact

Take one body, and two models whose tokenizers and chat templates give it a and b tokens, with a <= `max_request_tokens` < b. The gateway and the guard see the same bytes and the same catalog for both, so they decide alike.
If they make it best-effort, the first model's tenant loses a request of its floor, which breaks P1. If they make it assured, the second's is over its limit. A higher or a learned ratio only moves the bodies for which this happens, since the tenant chooses the text.
The worker could ask its server, but the class is by then in the log and charged to the floor. An exact count therefore needs each model's tokenizer and template in the gateways, which is a new feature. The limit stays defined by the gateway's count.
