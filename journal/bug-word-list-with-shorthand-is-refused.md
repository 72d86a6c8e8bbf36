# A list of words with a shorthand class is refused on llama.cpp (open)

- **Found by** an independent tester (a model) of model servers.
- **Symptom.** `^(\w{1,30} ?){1,100}$` and `^([a-z0-9\-]{1,63}\.?){1,127}$` get 400, as does `^(\w+?\s?)+$`. 0.3.0 forwarded them, and the server dropped their grammar.
- **Cause.** Since the [removal of the rewrites](bug-schema-rewrites-changed-valid-outputs.md), a pattern with such an escape is checked as written. That change also removed five test cases, of which three had begun to fail. All five are restored.
- **Tried.** Translating the escapes cut valid outputs and was undone. Skipping the check was not built: the tenant would be billed for an output that ignores its schema.
- **Test.** `TestJSONEscapesMakeNoPatternTooAmbiguous` has the two cases that pass. Expected to fail: `TestLlamaCppGetsAWordListWithAShorthandClass`, `TestLlamaCppGeneratesOneHundredWordsOfAShorthandClass`.
