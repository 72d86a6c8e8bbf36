# A quantifier after an escaped character stalled llama.cpp

- **Found by** an independent tester (a model) of the worker's model servers.
- **Symptom.** One request with `^((((a\.?){40}){40}){40}){40}b$` stalled the server and withdrew its worker, in 3 of 3 runs. With `[.]` for `\.` it was harmless.
- **Cause.** The converter joins an escape or a quotation mark to the literal before it, and so reads `a\.?` as `(a\.)?`. The [ambiguity check](ambiguous-pattern-stalls-llamacpp.md) repeated only the last character.
- **Fix.** The check repeats the whole literal there too.
- **Cost.** `(a\.?)*` is refused, because the server repeats a possibly empty term for it.
- **Test.** `TestQuantifierAfterAnEscapeRepeatsTheWholeLiteral`.
- **Later.** Such patterns are [rewritten](output-violates-its-pattern.md) before the check, and served.
