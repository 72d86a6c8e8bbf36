# One embeddings batch took every slot of llama.cpp

- **Found by** an independent tester (a model) of model servers.
- **Symptom.** Beside 2,048 best-effort inputs, 40 of 40 assured requests were late.
- **Cause.** The batch counted as one slot, which was freed on preemption while the server went on.
- **Fix.** The worker sends one input at a time, and keeps the slot until that part ends. Now 0 of 40 are late.
- **Test.** `TestSequencesAreCountedUpToTheLimit`, `TestCancelledBatchKeepsItsSlotsAndStopsAfterOnePart`.
- **Cost.** A batch takes longer: 200 inputs on Ollama with 4 slots took 0.8 s, against about 0.4 s. 2,000 inputs took 3.1 times as long as a direct call.
- **Open.** Other servers get the batch whole. Expected to fail: `TestBatchStaysWithinTheSlotsOfAnyServer`.
- **Tried and undone.** Batches that were not conforming went to every server in parts. That forfeits the server's batching: on a mock of vLLM with a pass of 10 ms, 64 inputs took 709 ms, against 12 ms whole.
  The time grows with the count of inputs, so a batch that had worked could reach `request_timeout` or be preempted, which is worse than the bug. No real server of that kind was measured.
  Prompts and choices beyond `--slots` also stay whole; splitting those was not tried, since no real server was there to compare seeds and usage with.
