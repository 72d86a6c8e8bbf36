# A list of words with a shorthand class is refused on llama.cpp (open for escaped punctuation)

- **Found by** an independent tester (a model) of model servers.
- **Symptom.** `^(\w{1,30} ?){1,100}$` and `^([a-z0-9\-]{1,63}\.?){1,127}$` get 400, as does `^(\w+?\s?)+$`. 0.3.0 forwarded them, and the server dropped their grammar.
- **Cause.** Since the [removal of the rewrites](schema-rewrites-changed-valid-outputs.md), a pattern with such an escape is checked as written. That change also removed five test cases, of which three had begun to fail. All five are restored.
- **Tried.** Translating the escapes cut valid outputs and was undone.
- **Fix.** llama.cpp never runs the grammar of a pattern with `\d`, `\w`, `\s` or their negations, so only the checks for its converter apply to one. An escape in a lookaround or beside a `{0}` does not count, because the converter can omit it: `^(.?){1000}\d{0}$` got no answer in 6 s.
- **Checked.** Ollama has no such exemption, and refuses these escapes in a separate check. Of 8,000 random accepted patterns with classes, lookarounds, quotation marks, NUL and multibyte characters,
  llama.cpp ran the grammar of none that needed the exemption. Several proposals to parse these escapes are open in llama.cpp.
- **Cost.** As in 0.3.0, and as with any other shorthand, the output ignores its schema. A server that learns these escapes would need the check again; `TestLlamaCppGetsAWordListWithAShorthandClass` would then fail.
- **Open.** Escaped punctuation stays refused. llama.cpp has merged support for `\-` since the tested build, and such a list [stalls a server that runs it](ambiguous-pattern-stalls-llamacpp.md).
- **Test.** `TestJSONEscapesMakeNoPatternTooAmbiguous` has the two cases that pass. Expected to fail: `TestLlamaCppGetsAWordListWithEscapedPunctuation`, `TestLlamaCppGeneratesOneHundredWordsOfAShorthandClass`.
