# Requests that the model server serves were refused as fatal

- **Found by** an independent tester (a model) of the worker's model servers. No release had the bug.
- **Symptom.** 400 for an int64 range in a tool with `tool_choice: "none"`, for `repeat_penalty: 0` with `repeat_last_n: 0` or `response_format: {}`, and for an integer with a `minimum` of 10^15.
- **Cause.** The checks covered tools that get no grammar, a format without a type, and a penalty that applies to no token. The integer's limit excluded its own value.
- **Fix.** These are forwarded. Tools are still checked whenever the request has any grammar.
- **Cost.** A build of llama.cpp that converts tools despite `tool_choice: "none"` is not protected from them.
- **Test.** `TestLlamaCppGetsHarmlessInputsThatResembleFatalOnes`, `TestIntegerWithOneBoundOfTenToTheFifteenthIsServed`.
- **Unchanged.** `xtc_threshold: 0` and `typical_p: -1` stay refused beside callable tools. They [crash the server under a grammar](sampling-field-crashes-model-server.md), and the worker cannot know whether the model will start a call.
- **Lists of words.** `^([a-z]{1,30} ?){1,100}$` exceeded the ambiguity limit, and 400 tokens of it take llama.cpp 6.5 s on the thread of all slots. The worker now sends an equivalent pattern,
  in which a word ends only at a separator or its greatest length: 0.08 s. Tests: `TestLlamaCppGetsAPatternForOneHundredWords`, `TestGreedyWordListMatchesTheSameTexts`.
- **Open.** That equivalence fails for words with a minimum length, and other ambiguous patterns also stay refused. Expected to fail: `TestLlamaCppGetsAPatternForWordsOfAMinimumLength`.
