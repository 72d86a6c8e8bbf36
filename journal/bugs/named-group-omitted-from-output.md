# An output lacked the named groups of its pattern

- **Found by** an independent tester (a model) of the worker's model servers.
- **Symptom.** On llama.cpp, `^(?P<major>[0-9])\.(?P<minor>[0-9])$` gave 200 with the output `"."`.
- **Cause.** Since [an earlier fix](lookahead-bypasses-pattern-check.md), the worker accepted every group that the converter omits, including those that consume text.
- **Fix.** Only lookarounds, comments and flags are accepted. Any other omitted group gets an unbilled 400.
- **Cost.** `(?<name>a)` is now refused too, even in a tool that the model may call but does not. The server still does not enforce a lookaround.
- **Test.** `TestPatternWhoseTextLlamaCppOmitsIsRefused`.
