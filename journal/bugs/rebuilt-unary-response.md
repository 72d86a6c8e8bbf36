# Unary responses differed from the server's own

No response is rebuilt any more, which closed the open parts below: see [../unary-stays-unary.md](../unary-stays-unary.md).

- **Found by** a model's review of the journal and the docs, and an independent tester (a model) of model servers.
- **Symptom.** Responses lacked final characters, white space or error messages, or had extra fields. An output for which llama.cpp answers 500 was billed.
- **Cause.** Unary requests ran as streams if a probe of four tokens showed no difference, and nearly always on llama.cpp.
- **Fix.** The probe is gone, and unary requests stay unary. **Open:** llama.cpp does not stop a closed unary request while another streams, and reports one choice's usage. Preemptible requests and several choices therefore still need a stream, which omits the withheld bytes.
- **Test.** `TestUnaryResponsesAreTheServersOwn`, `TestLlamaCppResponsesEqualTheServersOwn`.
- **Cost.** A slow worker shows later, because unary tokens are hidden. On llama.cpp, a cancelled or demoted conforming request can keep its slot until `max_tokens`.

## The start of a stop string

- **Cause.** llama.cpp withholds text that may start a stop string, and never streams it if the token limit comes next.
- **Fix.** A text completion has an empty event for each such token. The worker asks for 8 candidates of each token, takes the sampled one's bytes, and hides the probabilities.
  A chat has no such event, with `n_probs` or `verbose` either.
- **Tried and undone.** Where the text was unknown, the request failed with an unbilled 500. Of 1,000 requests with output from ten characters, chosen to end in stop strings often,
  none then differed from the server's in its text, but 58 of 400 chats and 69 of 600 text completions failed, 50 of the latter with their own `logprobs`, whose candidates ignore a grammar.
  At temperature 0 every retry failed too. An independent tester (a model) of that change showed that any `stop` also failed a request that was cut within a tool call or a character.
  0.3.0 answered all of these, and a valid request that always fails is worse than a truncated output that is a few characters shorter.
- **Not built.** The worker cannot apply a chat's stop strings itself. For the output `<think>\nab\n</think>\n\ncd`, the server stopped at `</think>` and at `\n\n`, but no event of its stream had either text.
  With `verbose`, `return_tokens` and `n_probs` together, the last event showed no withheld token, of a stop string or of an incomplete character.
- **Open.** A chat lacks that text, as does a text completion whose sampled token is not among the candidates. Only a unary request returns it, and the server does not stop one, so it could not be preempted.
- **Test.** `TestPreemptibleUnaryResponseOfLlamaCppKeepsItsEnd`, `TestUnaryRequestThatIsCutWithinAStopStringCompletes`. Expected to fail: `TestPreemptibleUnaryChatOfLlamaCppKeepsItsEnd`.

## Open: characters and markup

The server sends no event while its output ends in incomplete UTF-8. Three lead bytes give a chat stream with only its final event, and a unary 500. The first three bytes of a valid character
are withheld alike, so no reader of the stream can tell the two apart. Failing every such response would fail ordinary text that is cut within an emoji, and a unary request cannot be preempted.
Expected to fail: `TestPreemptibleUnaryChatOfLlamaCppFailsOnInvalidUTF8`.

An independent tester (a model) of clients showed that the server's parser of tool calls withholds a token such as `<` too. That token has no event, so its `logprobs` entry never leaves the server,
and neither does its text if the output ends there. Only a unary request has them. Expected to fail: `TestPreemptibleUnaryChatWithToolsKeepsItsLogprobs`.
