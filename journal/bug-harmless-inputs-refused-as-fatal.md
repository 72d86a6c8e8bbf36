# Requests that the model server serves were refused as fatal

- **Found by** an independent tester (a model) of the worker's model servers. No release had the bug.
- **Symptom.** 400 for an int64 range in a tool with `tool_choice: "none"`, for `repeat_penalty: 0` with `repeat_last_n: 0` or `response_format: {}`, and for an integer with a `minimum` of 10^15.
- **Cause.** The checks covered tools that get no grammar, a format without a type, and a penalty that applies to no token. The integer's limit excluded its own value.
- **Fix.** These are forwarded. Tools are still checked whenever the request has any grammar.
- **Cost.** A build of llama.cpp that converts tools despite `tool_choice: "none"` is not protected from them.
- **Test.** `TestLlamaCppGetsHarmlessInputsThatResembleFatalOnes`, `TestIntegerWithOneBoundOfTenToTheFifteenthIsServed`.
- **Unchanged.** `xtc_threshold: 0` and `typical_p: -1` stay refused beside callable tools. They [crash the server under a grammar](bug-sampling-field-crashes-model-server.md), and the worker cannot know whether the model will start a call.
- **Open.** `^([a-z]{1,30} ?){1,100}$` exceeds the ambiguity limit, although llama.cpp served 100 tokens of it in 0.8 s. That time is spent on the thread of all slots, and a higher limit would also admit patterns that stall it. No finer estimate was built. Expected to fail: `TestLlamaCppGetsAPatternForOneHundredWords`.
