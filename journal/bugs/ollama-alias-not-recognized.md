# Ollama was not recognized under another model name

- **Found by** an independent tester (a model) of clients and connectors.
- **Symptom.** After `ollama cp`, 7 abandoned streams took all 4 slots for good, and a cancelled prompt of 47 tokens was billed 20,001. By the code, a reload under the other name also hid a hang for 5 minutes.
- **Cause.** The worker recognized Ollama only if `/api/ps` had its own spelling of the model's name. Ollama has one runner for each weights file, and lists it under the name that loaded it.
- **Fix.** Any list of models in `/api/ps` identifies Ollama. If no name matches, the worker compares the weights files in `/api/show`. With an unknown context length, a prompt's estimate is at most 2 tokens. Now 150 abandoned streams lose no slot, and that prompt is billed 1 token.
- **Test.** `TestOllamaIsRecognizedUnderAnyModelName`, `TestModelLoadedUnderAnAliasIsNotLoading`.
- **Cost.** Two requests to `/api/show` for each other loaded model; the result is cached.
