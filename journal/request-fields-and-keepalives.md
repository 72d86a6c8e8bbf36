# Unknown fields are refused, and idle streams get comments

## Fields

A field that was not on the worker's list was removed with status 200, so a client that asked for `float16` decoded `float32`. A `dry_multiplier` was lowered unseen. Both now get 400 with the field's name.

| Option | Why not |
|---|---|
| Forward every field | Some name another tenant's session, a peer's address or code to run |
| A response header that lists the removed fields | No SDK shows it, and the answer is still wrong and billed |
| Refuse at the gateway, without a ticket | It does not know a worker's `--backend-extra-fields`, and would look up every member on the hottest path |

Null values and fields that change no output stay removed. 18 ordinary calls of openai-node 6.49, LangChain.js 1.5 and Vercel's AI SDK 6 (both providers) succeeded against llama.cpp; the Python clients were not run.
SGLang matches `stop_regex` by backtracking between the steps of all requests, so it is forwarded only within limits on its syntax. That is from reading, not from a run.

**Cost:** a refused request uses its floor and its key. A server whose default `--dry-multiplier` can overflow refuses constrained output until the request lowers it.

## Keepalives

The status line waits for the first token, so that an early failure keeps its status. A proxy then saw no byte during a long queue or prompt, even if the server sent comments.
Relaying those comments after a delay would cover neither the queue nor a silent server, so the gateway writes its own after 14 to 15 s without output. They are no part of the worker's stream, so no offset, bill or first token changes.

**Cost:** one pass each second over the requests older than 14 s. A failure after the first comment is an error frame, without its status and `x-should-retry`. The interval exceeds the default `queue_timeout` for that reason.
