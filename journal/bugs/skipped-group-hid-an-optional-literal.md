# A lookaround before a quantifier hid an ambiguous pattern

- **Found by** a developer (a model), while reading llama.cpp's converter.
- **Symptom.** One best-effort request with `^((((a\.(?=x)?){40}){40}){40}){40}b$` gave a contracted tenant a timeout, and then 503.
- **Cause.** The converter skips the lookaround, so `?` makes all of `a\.` optional. The check applied that rule only if the quantifier directly followed the escape.
- **Fix.** The check also skips lookarounds, comments and flags there. The pattern gets 400, and the contracted tenant only 200.
- **Cost.** None.
- **Test.** `TestQuantifierAfterASkippedGroupRepeatsTheWholeLiteral`.
