# A higher limit of empty paths let one tenant slow Ollama

- **Found by** a reviewer (a model) of the [count of steps](pattern-check-omitted-steps.md). No release had this regression.
- **Symptom.** Beside one best-effort request with `^(.+(.*(.?.?){0,2}){0,6}|.{2}|.?.)*$`, a contract's requests of 10 tokens took 6.9 to 8.8 s, with a deadline of 2 s.
  Sent directly, at least 8 of 248 newly accepted random patterns took over 3 s for 20 tokens.
- **Cause.** To admit [four harmless patterns](limit-of-empty-paths-refused-harmless-patterns.md), a short pattern could exceed 512 empty paths within 131,072 steps.
  The time also depends on the vocabulary: the contract's latency was 0.6 s with single letters, and the above with 3,000 more tokens of 2 to 8 letters.
- **Fix.** That attempt is undone: Ollama's limit is 512 paths again. The pattern gets 400, and the contract's requests take 0.02 s.
- **Cost.** The four patterns get 400 on Ollama again. Expected to fail: `TestOllamaGetsAPatternWithNestedOptionalTerms`.
- **Test.** `TestOllamaGetsNoLoopWithManyEmptyPaths`, `TestLimitOfEmptyPathsDependsOnTheServer`.
- **Unchanged.** The limit does not exclude every slow pattern. Of 590 random ones within it, `^(.+|(|(.{0,5}){7}.){4}){4}$` took 6.4 s for 20 tokens.
