# A server that continues a closed request exceeds its slots (open)

- **Found by** a model's review of the journal and the docs.
- **Symptom.** On a mock that closes its side and keeps generating, two requests ran for one slot.
- **Cause.** The connection is the worker's only evidence that one request has stopped.
- **Fix.** None. The start-up measurement finds this if the server has no spare slots. Its counters cover all of its clients, so they do not show which request runs. Operators set `--cancel-delay never`.
- **Test.** Expected to fail: `TestServerThatClosesAndContinuesKeepsItsSlot`.
- **No fix exists for this server.** The test's mock differs from a server that stops at a close only in a counter that it never sends. Both give the worker the same bytes at the same times,
  so the worker frees the slot on both or on neither. Neither means that no server without counters is ever preempted, and that one closed request holds its slot without an end that the worker could see.
  The remaining choice, never to close, is `--cancel-delay never`.
