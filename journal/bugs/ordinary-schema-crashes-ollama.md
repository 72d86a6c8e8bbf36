# The pattern `^\d{5}$` crashed Ollama for all tenants

- **Found by** an independent tester (a model) of clients and connectors.
- **Symptom.** With 9 of 9 ordinary schemas in a best-effort `response_format`, another tenant's assured stream ended with `worker_error`.
  `(?:a)` ended the whole server.
- **Cause.** Ollama's runner crashes on any grammar that it cannot parse. Its converter copies unknown escapes, and counts above the
  parser's limit of 2,000, into the grammar, and the worker's check accepted them.
- **Fix.** On Ollama the worker visits the keywords that the converter reads, and answers 400 for those constructs.
  Ollama also truncates a grammar to four times the schema's length, which crashed it with 300 optional properties, so the worker pads each schema.
  The limits were confirmed on Ollama 0.24 with about 90 schemas.
- **Test.** `TestOllamaGetsNoSchemaWhoseGrammarItCannotParse`, `TestOllamaServesASchemaWithManyProperties`, `TestOllamaServesAShortSchemaWithALongGrammar`.
- **Review.** An independent tester (a model) found that the first fix padded no schema below 1 KiB, although six bounded integers crash the runner, that it missed `allOf` in a string, and that it refused schemas which Ollama ignores. All three are fixed.
- **Cost.** Tenants must write `[0-9]` for `\d`. Padding every schema to 256 KiB was tried: a further tester (a model) measured 29 ms more for each request, which made most in-floor requests late near the floor. `TestShortSchemaGetsLittlePadding` guards against that.
- **Later.** Padding by a fixed factor still left grammars truncated; see [unbounded grammars](unbounded-grammar-crashes-server.md).
