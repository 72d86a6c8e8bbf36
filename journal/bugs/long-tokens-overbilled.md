# A cancelled Ollama stream was billed above its `max_tokens`

- **Found by** an independent tester (a model) of clients and connectors.
- **Symptom.** After 150 tokens of 64 characters, the bill was 605 completion tokens, with `max_tokens: 400`.
- **Cause.** The estimate counted a token for each 16 bytes of a word, which is no lower bound, and was not capped at the limit.
- **Fix.** A word counts once, in prompts too, and so does a text event of Ollama. No bill exceeds the token limit.
- **Test.** `TestEstimateCountsALongTokenOnce`.
- **Cost.** Estimated bills are far lower for text without spaces, such as a Chinese prompt.
