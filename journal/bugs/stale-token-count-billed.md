# An empty prompt was billed for another tenant's request

- **Found by** an independent tester (a model) of model servers.
- **Symptom.** On llama.cpp, 777 completion tokens were billed for no output and `max_tokens` 5.
- **Cause.** For a prompt without tokens the server reports its slot's previous counts, and the worker accepted any count.
- **Fix.** llama.cpp gets no empty prompt. A count above the request's limit is replaced by an estimate from the output.
- **Test.** `TestCountAboveTheTokenLimitIsNotBilled`, `TestLlamaServerSurvivesFatalInputs`.
- **Cost.** An empty prompt gets 400 even on a model that adds a BOS token.
