# The worker refused inputs that llama.cpp serves

- **Found by** an independent tester (a model) of clients and model servers.
- **Symptom.** 400 for an empty prompt or input on a model with a BOS token, `grammar: ""`, `mirostat: 0.0`, `maxLength: 4294967295`, and `\p{L}` in a tool's pattern.
- **Cause.** The checks for fatal inputs were wider than the crashes.
- **Fix.** The worker asks `/tokenize` whether an empty text has a token, and compares `mirostat` as a number. llama.cpp gets lengths that overflow to a negative number, and Unicode properties, which it refuses itself where it converts them.
- **Cost.** One more request at a worker's start. As documented, a `$ref` that is external is still refused anywhere in a schema, even within `examples`, since a reference can make any object a schema.
- **Test.** `TestLlamaServerGetsHarmlessInputs`. `TestLlamaServerSurvivesFatalInputs` now uses a model without a BOS token.
