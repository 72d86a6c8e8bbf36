# An ambiguous pattern stalled llama.cpp (open for alternatives)

- **Found by** the model that fixed [other fatal inputs](request-crashes-model-server.md).
- **Symptom.** With `^(a?){1000}b$` or `^((a{1,20}){1,20}){1,20}b$`, 100 tokens got no answer in 4 s. Deeper nesting withdrew the worker.
- **Cause.** The server keeps a stack for each parse of the output so far, and compares each new one with all others, on the thread that generates for every slot.
- **Fix.** The worker computes, without expanding a repetition, an upper bound of the transitions that are in use at once in the pattern's position automaton. Above 5,120 it answers 400.
  With a first limit of 4,096, of 500 random nested patterns it refused 93 for this reason. The slowest of the 261 that it accepted took 0.6 s for 100 tokens of the tiny model.
- **Regression.** An independent tester (a model) showed that 4,096 refused `^(.{1,80}\n?){1,20}$` and `^([a-z0-9_]{1,32},?){1,50}$`, for which the tiny model takes up to 2.6 s for 400 tokens without a separator.
  `^([a-z0-9-]{1,63}\.?){1,127}$` took over 15 s for 400 tokens, and is now [rewritten](harmless-inputs-refused-as-fatal.md).
- **Cost.** The bound is not tight. A limit on words such as `^([^ ]+ *){1,200}$` passes, but not with a count of 1,000. All characters beyond ASCII count as one.
- **Test.** `TestAmbiguousPatternKeepsLlamaCppLive`, which also sends ordinary patterns for host names, addresses and paths.
- **Open.** Alternatives that match the same text multiply the stacks too: by their count at each level of a recursive `anyOf`. An expression tree whose operators all start with `"left"`
  has that shape, and is harmless until the output nests deeply, so refusing the shape would refuse ordinary schemas. A limit on the stacks has to be in the server.
  Expected to fail: `TestAmbiguousRecursiveSchemaKeepsLlamaCppLive`.
