# A quantifier after an escaped character stalled llama.cpp

- **Found by** an independent tester (a model) of the worker's model servers.
- **Symptom.** One request with `^((((a\.?){40}){40}){40}){40}b$` stalled the server and withdrew its worker, in 3 of 3 runs. With `[.]` for `\.` it was harmless.
- **Cause.** The converter joins an escape or a quotation mark to the literal before it, and so reads `a\.?` as `(a\.)?`. The [ambiguity check](bug-ambiguous-pattern-stalls-llamacpp.md) repeated only the last character.
- **Fix.** The check repeats the whole literal there too.
- **Cost.** `(a\.?)*` is refused, because the server repeats a possibly empty term for it.
- **Test.** `TestQuantifierAfterAnEscapeRepeatsTheWholeLiteral`.
- **Open.** A pattern that passes is forwarded unchanged, so the output follows the server's reading and can violate it. No rewrite of patterns was built. Expected to fail: `TestOutputOfLlamaCppMatchesAPatternWithAQuantifiedEscape`.
