# An output was not checked against its request

- **Found by** two independent testers (models): of the APIs, and of reports about other projects.
- **Symptom.** A tool call that the token limit had cut ended as `tool_use`, so an agent ran it without its last argument. On Ollama the cut call was missing, and a strict call with `tool_choice: "none"` was not validated.
- **Cause.** vLLM and Ollama replace `length` by `tool_calls`, and the worker trusted the `finish_reason`, the count of choices, and that a server obeys `tool_choice`.
- **Fix.** `backend/outputcheck.go` checks the chat before any translation. A choice with calls that used its whole limit ends with `length`; without a limit, one with truncated arguments does.
  A forbidden or missing call is `invalid_output`. So is a missing choice: the first version made that an unbilled `worker_error`, with which any stream would be free on a server that ignores `n`. Ollama counts tokens only after its last choice, so that event waits for the count.
  A Messages stream with arguments that are no object now fails, as the unary response did. The same mistake: two strict calls with Ollama's index 0 were joined, and so not validated.
- **Undone.** A second call despite `parallel_tool_calls: false` was `invalid_output` too. A review (by a model) showed that llama.cpp ignores the field for Qwen's templates, so such a turn failed at every retry.
  Further calls are now removed, as vLLM does, and their tokens are billed (`TestOnlyTheFirstCallIsReturnedWithoutParallelCalls`).
- **Rejected.** Failing every call with invalid arguments: in OpenAI's APIs the client parses them, and agents tell the model of its mistake.
- **Test.** `TestCutToolCallsEndWithTheTokenLimit`, `TestOutputThatViolatesToolChoiceIsAnError`, `TestResponseWithTooFewChoicesIsAFailure`, `TestStrictCallsWithOneIndexAreEachValidated`.
- **Cost.** Calls that end exactly at the limit are reported as cut. An event of a request with tools takes 2.0 to 2.3 µs instead of 1.8 to 1.9, and one without 1.4 to 1.9 instead of 1.6 to 1.8 (`BenchmarkHandleEvent`, three runs each, on busy cores).
