# The rewrite of a tool's pattern enlarged the prompt

- **Found by** an independent tester (a model) who reviewed the [rewrite of patterns](output-violates-its-pattern.md). No release had the bug.
- **Symptom.** A conforming request of 856 bytes had 20,191 prompt tokens, and 10 of 10 requests of another contract were late or refused. A pattern for email addresses was billed 699 tokens instead of 411.
- **Cause.** A chat template prints the tools, and each `\S` became about 100 bytes after admission.
- **Fix.** Tools are checked and forwarded unchanged.
- **Test.** `TestToolPatternAddsNoPromptTokens`.
- **Cost.** In a tool, an ambiguous list of words is refused again.
- **Open.** A call's argument can again violate a pattern that llama.cpp misreads. The server builds the prompt and the grammar from the same field, so no rewrite of it changes only the grammar.
  Expected to fail: `TestToolCallOfLlamaCppMatchesItsPattern`.
