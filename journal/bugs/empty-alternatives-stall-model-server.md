# A pattern with many ways to match empty text stalled the model server

- **Found by** an independent tester (a model) of model servers.
- **Symptom.** One best-effort request with `^(a?|b?){40}$` or `^(a?|$){40}$` withdrew a worker of Ollama, and a contracted tenant got 503. `^(($|){1999}){1999}$` stalled llama.cpp for about 25 s.
- **Cause.** The [ambiguity check](ambiguous-pattern-stalls-llamacpp.md) recorded whether a term matches empty text, but not in how many ways. That the server enumerates them is inferred from the stall.
  The removal of `$` from groups made more alternatives empty.
- **Fix.** The check bounds the count of paths that consume no character between any two positions, and answers 400 above 256. A repeated group without any character counts as two paths, which also refuses `^((){1999}){1999}$`.
  An anchor in a group [remains](schema-rewrites-changed-valid-outputs.md). With each of the three patterns, the tester's script now gets only 200 for the contracted tenant.
- **Cost.** Some patterns that the server would survive are refused, such as `^(a?|b?){9}$` and `^(){9}$`. None of the tester's 151 ordinary schemas is. At the limit, `^((a?|a?){8}x)+$` took under 0.1 s on both servers with a tiny model.
  The limit was [raised later](limit-of-empty-paths-refused-harmless-patterns.md).
- **Test.** `TestPatternWithManyEmptyPathsIsRefused`, `TestPatternWithFewEmptyPathsIsAccepted`.
