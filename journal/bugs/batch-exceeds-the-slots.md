# A batch ran more sequences than its worker has slots

- **Symptom.** vLLM, SGLang and unknown servers got 2,048 embedding inputs, or 40 prompts, in one request that held one slot, or all of a worker's.
- **Cause.** Only llama.cpp and Ollama got such requests in parts.
- **Fix.** Every server does. One input at a time would have cost a batching server its throughput, so a part of embeddings also takes idle slots, up to three quarters of the worker's and 32 KiB.
  A stream's usage is the sum of its parts, with each prompt once. `best_of` and beam search cannot be split, and get 400 beyond the slots.
- **Tests.** `TestBatchStaysWithinTheSlotsOfAnyServer`, `TestBatchingServerGetsNoMoreSequencesThanTheWorkerHasSlots`.
