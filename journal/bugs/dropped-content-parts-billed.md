# Content parts that Ollama dropped were billed

- **Found by** an independent tester (a model) of clients and connectors.
- **Symptom.** A cancelled stream was billed 2,048 prompt tokens. Completed, it had 36.
- **Cause.** The estimate counted the whole last message. Ollama makes a message of each content part, and always keeps only the last.
- **Fix.** The estimate counts the last part. That stream is now billed 1 prompt token.
- **Test.** `TestOllamaPromptEstimateIsALowerBound`.
- **Cost.** A cancelled stream whose earlier parts did fit is billed less.
