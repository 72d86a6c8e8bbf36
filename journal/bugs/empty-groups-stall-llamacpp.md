# Empty groups in sequence stalled llama.cpp

- **Found by** an independent tester (a model) of model servers.
- **Symptom.** One best-effort request with 2,000 copies of `()` within `^(.?){100}$` gave a contracted tenant timeouts and 503.
- **Cause.** The [check](empty-alternatives-stall-model-server.md) gave an empty group a cost only under a quantifier of its own. With 0, 10 and 40 groups, 30 tokens of a tiny model took 0.4, 1.0 and 2.9 s on llama.cpp, and about the same on Ollama.
- **Fix.** A pattern with over 10 terms without a character, such as `()` or `a{0}`, gets 400. The tester's script now gets only 200 for the contracted tenant.
- **Cost.** Such a pattern is refused even without a repetition around those terms.
- **Test.** `TestPatternWithManyEmptyTermsIsRefused`.
- **Later.** Found while fixing this: nested groups have a similar cost. With 30 groups around `.?`, the same repetition takes 1.8 s on llama.cpp. That is [now refused](pattern-check-omitted-steps.md).
