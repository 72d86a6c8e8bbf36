# One embeddings batch took every slot of llama.cpp

- **Found by** an independent tester (a model) of model servers.
- **Symptom.** Beside 2,048 best-effort inputs, 40 of 40 assured requests were late.
- **Cause.** The batch counted as one slot, which was freed on preemption while the server went on.
- **Fix.** The worker sends one input at a time, and keeps the slot until that part ends. Now 0 of 40 are late.
- **Test.** `TestSequencesAreCountedUpToTheLimit`, `TestCancelledBatchKeepsItsSlotsAndStopsAfterOnePart`.
- **Cost.** A batch takes longer: 200 inputs on Ollama with 4 slots took 0.8 s, against about 0.4 s. 2,000 inputs took 3.1 times as long as a direct call.
- **Other servers** now get a batch in parts too, unless it is conforming (`TestBatchStaysWithinTheSlotsOfAnyServer`). That forfeits their batching: on a mock of vLLM with a pass of 10 ms,
  64 inputs took 709 ms, against 12 ms whole, with an identical response. No real server of that kind was measured.
- **Open.** By that measurement, parts would make a conforming batch miss a deadline of 300 ms that it now meets, so it stays whole (`TestConformingBatchStaysWithinTheSlotsOfAnyServer`).
  Prompts and choices beyond `--slots` also stay whole; splitting those was not tried, since no real server was there to compare seeds and usage with.
