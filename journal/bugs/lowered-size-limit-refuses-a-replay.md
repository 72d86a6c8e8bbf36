# A lowered size limit refuses a replay (open)

- **Found by:** the developer (a model) of [refusal-hides-a-billed-stream.md](refusal-hides-a-billed-stream.md), as its limit.
- **Symptom:** The replay of a billed stream gets 413 if its body exceeds a limit that was lowered since.
- **Cause:** A replay must match its ticket's hash of the body, and a body above the limit is refused unread.
- **Attempt:** Read every keyed body up to 32 MiB, and let one above the limit only repeat a ticket (`experiments/read-oversized-keyed-bodies.patch`). The test passes. But the limit then bounds no keyed upload. With keyed bodies of 30 MiB, the default limit and `Expect: 100-continue`, in one run each:

  | | Without | With |
  |---|---|---|
  | One request | 413 in 8 ms, nothing uploaded | 413 in 177 ms, after 30 MiB |
  | The gateway's peak memory after 16 at once | 62 MB | 100 MB |
  | With the guard paused | 413 in 4 ms | 503 in 1 s, which invites a retry |

  Most of the 16 were refused unread, as a replay among them would be. That cost falls on every cluster, and the bug needs a decrease within a result's retention, so the patch was not kept.
- **Not built:** A lookup of the key before the read. A handler may not block outside `ReadBody`, and a chunked body exceeds the limit only during its read, so both HTTP versions would need a read that can be resumed.
- **Test:** `TestStreamIsReplayedAfterItsSizeLimitWasLowered`, expected to fail.
