# The pattern `^\d{5}$` crashed Ollama for all tenants

- **Found by** an independent tester (a model) of clients and connectors.
- **Symptom.** With 9 of 9 ordinary schemas in a best-effort `response_format`, another tenant's assured stream ended with `worker_error`.
  `(?:a)` ended the whole server.
- **Cause.** Ollama's runner crashes on any grammar that it cannot parse. Its converter copies unknown escapes, and counts above the
  parser's limit of 2,000, into the grammar, and the worker's check accepted them.
- **Fix.** On Ollama the worker visits the keywords that the converter reads, and answers 400 for those constructs.
  The limits were confirmed on Ollama 0.24 with about 90 schemas.
- **Test.** `TestOllamaGetsNoSchemaWhoseGrammarItCannotParse`.
- **Cost.** Tenants must write `[0-9]` for `\d`.
