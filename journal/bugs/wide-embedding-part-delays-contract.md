# A wide part of a best-effort embeddings batch made conforming requests late

- **Found by** an independent tester (a model) of clients and model servers.
- **Symptom.** On a mock of vLLM, one batch of 64 inputs of 500 tokens at a time made 11 of 30 one-word requests late, with a deadline of 300 ms.
- **Cause.** Extra slots widened a part to 32 KiB, or 0.4 s, whatever the shortest deadline.
- **Fix.** A part has the bytes that take the job's `MaxPromptDelay`, a quarter of that deadline: at the worker's first estimate, or at the rate of the batch's previous part if that was faster. None of 30 is late, and the slowest takes 0.07 s.
  A model without contracts, or whose shortest deadline is 1.7 s or more, keeps its parts.
- **Cost,** in one run each. 9 batches completed instead of 11, and 49 instead of 55 on a server ten times as fast. With eight clients it was 8 and 8, and 15 instead of 16.
  A part still has at least one input, however long, and a server that is slower than the estimate takes longer for it.
- **Tests.** `TestFirstPartOfABestEffortBatchIsShortAndPreemptible`, `TestMaxPromptDelayLimitsTheBytesOfAPart`.
