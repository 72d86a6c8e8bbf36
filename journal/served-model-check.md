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
Without `--backend-model`, a restarted worker accepts whatever llama.cpp lists.

## Still open

| Case | Considered, and not built | Why |
|---|---|---|
| A restarted worker accepts any llama.cpp | Keeping the first listed name in `--data-dir` | The documented replacement of a model file gives the worker the same inputs as the mistake, so each upgrade would lose the capacity. `--backend-model` states the intent |
| A replaced SGLang serves for one health interval | Checking each new connection | A restart refuses connections for its whole load, which the health checks find. Only a proxy's switch is faster, and that keeps the connections |
| | Checking the list after each response | It doubles the requests of the server's front end, and a stream is delivered before it |
