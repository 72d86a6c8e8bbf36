# An error showed the name that `--backend-model` hides

- **Found by** an independent tester (a model) of model servers.
- **Symptom.** Ollama's error for unsupported tools named the model with its registry and tag.
- **Cause.** Only quoted names were replaced.
- **Fix.** Each word that ends in the name is replaced.
- **Test.** `TestErrorHidesTheServersModelName`.
- **Cost.** A model name that is an ordinary word is replaced in the rest of a message too.
