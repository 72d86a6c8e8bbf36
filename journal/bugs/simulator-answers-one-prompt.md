# The simulator answered only one prompt of a batch

- **Found by** an independent tester (a model) of the core.
- **Symptom.** `/v1/completions` with three prompts got one choice, and its usage counted all three prompts.
- **Cause.** `parseRequest` did not read `prompt`.
- **Fix.** Each prompt gets `n` choices. Prompts are counted like the inputs of embeddings.
- **Test.** `TestEveryPromptGetsItsChoices`.
- **Cost.** The simulator's limit of 65,536 output tokens covers all prompts together.
