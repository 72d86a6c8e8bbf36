# Another model's answers were billed after a worker's start, or a proxy's switch

- **Found by** a review (by a model) of [the model check](../served-model-check.md).
- **Symptom.** A worker without `--backend-model` served whichever llama.cpp it started beside. After a proxy had switched to another SGLang, requests completed and were billed until the next health check.
- **Cause.** The worker took the first name listed as the expected one. SGLang's responses repeat the request's name, so only the periodic list showed its model.
- **Fix.** The server must list `--backend-model`, or else `--model`, unless it refuses unknown names. `dev` and `bench` keep the old rule, with `--adopt-listed-model`.
  On SGLang, a request completes only once a list that was requested after its response has that name. One such read runs at a time, and the responses that arrive meanwhile share the next.
  Two faults of that check: [model-list-check-is-slow-or-stale.md](model-list-check-is-slow-or-stale.md).
- **Rejected.** Keeping the first name in `--data-dir` covers neither a first start nor a new pod.
- **Cost.** A llama.cpp without `--alias` needs an upgrade step. On SGLang a request holds its slot for one or two more round trips. On a mock, in three runs of 3,000 requests on 3 busy cores, a request took
  231 to 261 µs instead of 102 to 207 with one slot, and 38 to 56 instead of 37 to 65 with 32 slots, where 15 responses shared a read. A real SGLang was not measured.
- **Stopped streams.** A stream with content that its client cancelled, or that its own output ended, skipped the check and was billed. It now waits for the same list, and a wrong one makes it unbilled.
  That holds its slot as a completion's: one or two round trips, and at most 50 ms. A preempted stream is never billed, so it does not wait. One whose outcome cannot wait for the executor, at its timeout, is unchecked.
- **Open.** A stream's events are not held for the check, so within that health interval they are delivered. A check before the first event would add the round trip to each first token, and was not built.
  As in the health checks, a server that gives no list passes.
- **Test.** `TestModelListIsChecked` ("unstated file"), `TestReplacedSGLangCompletesNoRequestBeforeTheNextHealthCheck`, `TestCancelledStreamOfAReplacedSGLangIsNotBilled`, `TestOversizedStreamOfAReplacedSGLangIsNotBilled`, `TestUnbilledStreamOfSGLangWaitsForNoModelList`.
