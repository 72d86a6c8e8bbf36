# Finding a server that serves another model

## Problem

SGLang and llama.cpp answer any model name. After a mock of SGLang restarted with another model, 10 of 10 requests were billed. It is now 0 of 10.

## Options

| Option | Result |
|---|---|
| Require the name in `/v1/models` | Breaks the quickstart: llama.cpp lists its file's name, and `dev` serves `sim` |
| Only refuse a change of the list | Misses an SGLang that is wrong from the start, and refuses an Ollama that gained a model |
| Read the list when the server is learned | A restart within two health checks is never learned |
| **Expect one name, at each health check** | Chosen. It is `--backend-model`, or `--model` on vLLM and SGLang or if listed, or else the first name listed. A server that refuses a random name selects by name, so its list is ignored |

The refusal of a random name must quote that name, because an embedding server refuses every chat.
A tiny llama.cpp restarts faster than a health interval, so its responses' `model` is checked too. SGLang repeats the request's name, so there the list is all the evidence.

## Cost

About 105 lines, a second GET in each health check, and a comparison for each event of llama.cpp. A `--backend-model` that a lenient server does not list is now refused.

## Later

The first name listed is now adopted only with `--adopt-listed-model`, and SGLang's list is also read after each response: [another-model-is-billed.md](bugs/another-model-is-billed.md).
