# Conforming requests with large bodies were late

- **Found by** the [independent check](../independent-check.md), with bodies of 600 kB on separate, starved machines. Those runs were not repeated.
- **Symptom.** On one machine, only a saturated interface showed it. With 100 Mbit/s towards 3 workers and 4 best-effort clients of 8 MB, 25 of 200 such requests missed 500 ms.
- **Cause.** Best-effort bodies had connections of their own, but filled the queue of the interface that all connections share.
- **Fix.** Bodies have [flow control](bodies-overflow-worker-link.md). The window of a best-effort link shrinks at 10 ms of queueing, down to one block, and the others at 25 ms.
  None of 200 was then late, with 4 clients or with 12. With equal limits for all links, 1 to 34 were.
- **Test.** `TestBestEffortBodiesKeepTheQueueShort`.
- **Cost.** Best-effort bodies are slower on a busy link. No bandwidth is reserved: with 300 Mbit/s, half of it conforming, and 12 such clients, 4 of 600 missed 300 ms.
  Without them, the slowest request of a run took about 270 ms.
