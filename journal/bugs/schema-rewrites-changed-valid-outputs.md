# Rewritten schemas cut valid outputs or were refused (rewrites undone)

- **Found by** an independent tester (a model) of model servers. No release had these regressions.
- **Symptom.** On llama.cpp, `^[\w\s]+$` cut "José Müller" to "Jos", and `^(?i)[a-z\d]+$` cut "myPhone15" to "my". `^\w+\\\w+$` billed 300 tokens of unfinished JSON, and `^[^\s@]+@[^\s@]+$` could end in 502.
  `^([a-z]*(,|$))+$` got 400, and `^(.{1,80}(\n|$)){1,20}$` took 3.9 s instead of 0.27 s. On Ollama, 200 integers with only a minimum got 400.
- **Cause.** The rewrites of [patterns](output-violates-its-pattern.md), [anchors](rewritten-pattern-forbids-escapes.md) and [bounds](schema-bounds-not-enforced.md) were not equivalent.
  A shorthand's members depend on the client's dialect. Translating any escape also enables a grammar that the server used to drop, with its ignored flags and its unescaped characters.
  An anchor in a group is a condition, not empty text. An integer's second bound lengthens the grammar.
- **Fix.** This was the second set of regressions of these rewrites, so they are removed: shorthand classes, escaped punctuation, anchors in groups, the upper bound of a count in a pattern, and an integer's second bound.
  A pattern with flags, such an anchor or such an escape is forwarded unchanged. The rewrites of a quantified character, a lazy quantifier, anchors outside groups and lists of words remain, as they match the same texts.
  So does the removal of a `maxLength` or `maxItems` that llama.cpp cannot convert, which now includes 2^32 - 1.
  Of the tester's 151 schemas, none behaves differently on Ollama than before any rewrite. On llama.cpp, 2 now allow their valid value, 9 now keep their grammar, and the others are the same.
- **Test.** `TestSchemaWithoutAnEquivalentFormIsUnchanged`, `TestRewrittenSchemaAllowsTheExpectedOutput`.
  The change removed 17 cases of outputs, which are all restored. A `minimum` of 90 passes. The others fail in the tests below: 10 with a shorthand, 4 integers, an anchor and a count.
  So do the two patterns of the removed test of a newline.
- **Cost.** The server's own errors below are back, as in 0.3.0. A list of words with a shorthand, such as `^(\w{1,30} ?){1,100}$`, is no longer simplified, and [was refused](word-list-with-shorthand-is-refused.md).
- **Open.** Each has a test that is expected to fail.
  - llama.cpp drops the whole grammar for `\d`, `\w`, `\s` or `\-`: `TestOutputOfLlamaCppMatchesAPatternWithAShorthandClass`.
  - It ignores flags, and generates an anchor in a group as a character: `TestOutputOfLlamaCppObeysFlagsAndNestedAnchors`.
  - An integer can violate its only bound: `TestOutputOfLlamaCppObeysTheOnlyBoundOfAnInteger`. The server also ends it after 16 digits, with or without the rewrite.
  - It drops the grammar for `{1,2000}`, and for a `maxItems` of 1,999 or 2,000 without `minItems`: `TestLargeUpperBoundKeepsTheSchemaOfLlamaCpp`.
    Removing that `maxItems` everywhere would lose a bound that the server enforces beside `minItems`. No rewrite that depends on both keywords was built.
