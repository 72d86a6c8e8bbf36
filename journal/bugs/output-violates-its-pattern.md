# Billed outputs of llama.cpp and Ollama violated their pattern

- **Found by** an independent tester (a model) of model servers, for `ab\.?`. The model that fixed it found the other forms.
- **Symptom.** On llama.cpp, `^xyz\.?$` gave an empty string, `^xa+?$` gave `x`, and `^a$|^b$` gave `a$`. With `\d`, `\-` or `é?`, the server generated without any schema.
- **Cause.** The servers' converter repeats a whole literal or a character's last byte, reads a lazy quantifier as an optional one, and copies escapes that the grammar's parser lacks.
- **Fix.** The worker rewrites these forms, and then checks the result. Of 1,500 random patterns, 1,295 had a complete output on llama.cpp, and 1,294 of those matched. The other lacked a character for `\D`, perhaps because of a special token without text.
- **Later.** The rewrite of escapes such as `\d` and `\-` was [undone](schema-rewrites-changed-valid-outputs.md). That bug is open again.
- **Test.** `TestOutputOfLlamaCppMatchesAPatternWithAQuantifiedEscape`, `TestOnlyThePatternsOfSchemasAreRewritten`.
- **Open.** llama.cpp omits lookarounds, and drops the grammar for the remaining escapes, such as `\b`. Removing an assertion needs the product of two automata, which was not built. Refusing them would refuse common patterns for email addresses.
  Expected to fail: `TestOutputOfLlamaCppMatchesAPatternWithAnAssertion`.
  The patterns of tools are [not rewritten](tool-pattern-enlarges-prompt.md).
