# Billed outputs of llama.cpp violated a schema with ordinary bounds

- **Found by** an independent tester (a model) of model servers.
- **Symptom.** `minimum: 1000` gave 103. With `maxLength: 2000`, the output followed no part of its schema.
- **Cause.** The converter's rule for an integer with one bound is wrong from two digits, and for a negative maximum. The grammar's parser fails at 2,000 repetitions, and the server then generates without a grammar.
- **Fix.** Outside tools, the worker adds the second bound, and removes an upper bound of such a length or count. Of 400 random integers with one bound, 42 violated it before, and none does now.
- **Test.** `TestRewrittenSchemaAllowsTheExpectedOutput`.
- **Later.** The second bound of an integer, and the removal of a count's bound in a pattern, were [undone](schema-rewrites-changed-valid-outputs.md). Those bugs are open again.
- **Open.** The removed bound is not enforced. Lowering it would cut valid output, and a refusal would fail requests that 0.3.0 served. A lower bound of that size still disables the grammar, as does either bound in a [tool](tool-pattern-enlarges-prompt.md).
  No division into shorter repetitions was built. Expected to fail: `TestOutputOfLlamaCppObeysALengthOfTwoThousand`.
