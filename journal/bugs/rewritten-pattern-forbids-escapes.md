# A rewritten pattern forbade newlines, quotation marks and backslashes

- **Found by** an independent tester (a model) who reviewed the [rewrite of patterns](output-violates-its-pattern.md).
- **Symptom.** On llama.cpp, `^[\s\S]{1,500}$` ended a text at its first newline, and `^\S+$` at a backslash. `^.{1,72}: [\s\S]{1,1500}$` got 400, and `[\+-\d]` allowed `/`. As in 0.3.0, `^(^a$|^b$)$` gave `^a$`.
- **Cause.** The classes excluded the characters that JSON escapes, and `[\s\S]` became two alternatives. An escape took the hyphen of the next shorthand. Anchors were removed only outside groups.
- **Fix.** A shorthand has an alternative for its JSON escapes, and the ambiguity check counts that group as one character with two first states. Only a shorthand takes hyphens. Anchors are removed at the ends of any alternative.
  Of the tester's 73 patterns, none is newly refused, and 4 are no longer refused.
- **Later.** The rewrites of classes and of anchors in groups were [undone](schema-rewrites-changed-valid-outputs.md), and their test cases are now expected to fail.
- **Open.** In the tester's list, the model that fixed this saw that a literal `\n`, `\t` or `\\` is generated without JSON's escape. No rewrite was built. Expected to fail: `TestOutputOfLlamaCppEscapesALiteralOfItsPattern`.
