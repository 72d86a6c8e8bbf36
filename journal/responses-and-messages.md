# The Responses and Messages APIs

## Problem

Vercel's AI SDK calls `/v1/responses` by default, and Anthropic's SDK `/v1/messages`. Both got 404.

## Options

**Pass the request to a server that speaks the API.** This was the plan. It was dropped before any code, after sending both APIs to
llama.cpp 9222 and Ollama 0.24, and reading llama.cpp's `server-chat.cpp`:

| Observed | Consequence |
|---|---|
| llama.cpp's `/v1/messages` drops `cache_prompt: false`: a repeated prompt reused 55 of its 56 tokens | One tenant can test another's prompts (P9). The API would have to be refused on a default server |
| Its `/v1/responses` ignores `text.format`, and returned free text with status 200 | A wrong answer |
| Both servers say `"status": "completed"` at `max_output_tokens` | A cut output looks whole |
| llama.cpp's events have no `output_index`, which the schemas of both JavaScript SDKs need | Events would need repair anyway |
| Neither API has llama.cpp's counts for each token or its prompt progress. Ollama's `message_start` said 1 input token for 6 | A stopped stream gets an estimated bill, and a long prompt looks like a hang |
| Tools and formats have other shapes | Every check against schemas that crash a server would be written three times |

vLLM's and SGLang's versions were not examined.

**Translate in the gateway.** Sizes and refusals would be the chat's by construction. But the gateway is the busiest process, writes events under
one mutex, and would have to translate stored results too.

**Translate in the worker** (chosen). `protocol.APIs` describes each API. The worker turns the body into a chat before its usual rewriting, and
turns events back after its usual counting, so salts, schemas, adapters, cancellation and bills are the same code. The simulator calls the same package.
Any chat server will do, so the only model that lacks the APIs is one without a chat endpoint.

## Details that were not obvious

- `response.completed` holds the whole output, so the gateway cannot write it as it does `[DONE]`. The worker writes it without the final empty
  line. The gateway already holds back an incomplete event, and adds that line after the commit.
- OpenAI's reference puts an error event's fields at the top level, but its SDK raises an error only for a member `error`. The event has both.
- The gateway counts the original body, so the translation copies only listed fields. `n` or `n_predict` would change the size after admission.
- Credentials are not in the table: `x-api-key` works on every path, since Anthropic's SDK also lists models with it.
- The AI SDK assumes `store: true`, and sends an earlier answer as an `item_reference`. Its first turn and its loops of plain tool calls work with defaults.
  Anything else gets a 400 that names `store: false`. Encoding the text in the item's ID was rejected: a stream announces the ID first, and the gateway could not count it.

## The AI SDK's references

`@ai-sdk/openai` 3.0.151 sends `{type: "item_reference", id}` in place of an earlier text if `store` is not false and the text has an item ID
(`convert-to-openai-responses-input.ts`). `store` comes only from the call's `providerOptions`: the SDK ignores our `"store": false` in the response.
So the server controls only the ID.

| Option | Why not |
|---|---|
| Omit the ID, or make it null | Its schemas require a string, in the response and in both events of a stream |
| An empty ID | The test is `id != null`, so it sends a reference to `""` |
| The text in the ID | Possible for a unary response. A stream announces the ID before the text, and `ai` fails with "text part not found" if the item ends with another ID |
| A second, empty message whose ID holds the text | Every other client would get a false item and each text twice, and gateways would not count that prompt against `max_request_tokens` |
| Drop the reference | The model would answer without its earlier turns: a wrong answer with status 200 |
| Store the items | Conversations would become data to retain, isolate and delete, and a gateway would read the store before admission |

A stateless server therefore cannot serve the default. The 400 names both remedies, `providerOptions: {openai: {store: false}}` and `openai.chat(MODEL)`.
`apis.test.js` runs three turns with each, unary and streamed.

## Cost

A server's own extensions of these APIs, such as hosted tools, are unavailable. llama.cpp and Ollama do not say which stop sequence matched.
1,550 lines added and 149 deleted, without tests. The existing endpoints, old and new alternately on two shared cores (minimum / median of 15 or 16 runs):

| Benchmark | Before | After |
|---|---|---|
| `BenchmarkSummarizeBody/small`, with the table alone | 705 / 1,065 ns | 730 / 1,111 ns |
| The same, once `findField` tries the exact name first | 706 / 968 ns | 660 / 760 ns |
| The simulator's `BenchmarkRequest` | 2,794 / 3,969 ns | 2,969 / 4,147 ns |

The runs of one binary differ by a factor of two, so only the minimums say much. The translation's own CPU time was not measured.
