# A stream's logprobs were free output

- **Found by** an independent tester (a model) of workers.
- **Symptom.** With `logprobs` and stop strings that every token may begin, llama.cpp withheld all text. A client read 1,000 tokens from the logprobs, disconnected, and was not billed.
- **Cause.** Only `text`, `delta` and `message` counted as content, so the stream had no first token.
- **Fix.** An event without text is content if any member has a number or a string, except the members that are known to carry no token (`backend/hiddentokens.go`).
  That covers `token_ids`, audio, llama.cpp's `__verbose` and SGLang's `sglext`. Text that follows is not estimated a second time.
- **Rejected.** A list of the members that do carry tokens: each release of a server adds one.
- **Test.** `TestTokensOutsideTheTextAreBilled`, `TestWithheldTextIsEstimatedOnce`, `TestEventWithoutTokensIsNoOutput`.
- **Cost.** A second pass over each event without text, usually a stream's first and last. A server that puts an unknown value into its role event makes that the first token.
