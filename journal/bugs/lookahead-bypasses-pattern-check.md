# A lookahead hid a fatal pattern, and harmless schemas were refused

- **Found by** two independent testers (models), of clients and of [an earlier fix](ambiguous-pattern-stalls-llamacpp.md).
- **Symptom.** `^(?=a)+b$` crashed llama.cpp, and `^(a?(?!b)){1000}b$` stalled it. `^(?i)abc$`, and an invalid `pattern` within `examples`, got 400 although the server serves them.
- **Cause.** The worker read a lookaround as an ordinary group. The converter omits every group that starts with `(?`, except `(?:`, and applies a following quantifier to the term before it. The worker also took every object for a schema.
- **Fix.** The worker omits the same groups. It checks patterns and bounds within `examples`, `example`, `default`, `const` and `enum` only if a `$ref` may lead there.
- **Cost.** It also accepted [named groups](named-group-omitted-from-output.md), which are refused again.
- **Test.** `TestPatternIsCheckedWithoutTheGroupsThatLlamaCppSkips`, `TestInstanceInASchemaIsCheckedOnlyIfItIsReferenced`.
