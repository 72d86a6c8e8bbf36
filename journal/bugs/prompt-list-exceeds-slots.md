# A list of prompts took the slots of another worker on the same llama.cpp server

- **Found by** an independent tester (a model) of clients and connectors.
- **Symptom.** A best-effort request with 64 prompts ran in 4 server slots on a worker with `--slots 2`. A conforming request on the other worker waited 47 s.
- **Cause.** The job counted as at most the worker's slots, but the request was forwarded whole.
- **Fix.** llama.cpp gets consecutive streams of at most the job's slots, split by prompt and by choice. The worker joins them under one ID and renumbers the choices.
- **Test.** `TestLlamaServerGetsNoMoreSequencesThanTheWorkerHasSlots`.
- **Cost.** Each part waits for the slowest sequence of the one before.
- **Open.** Other servers, and a conforming request that stays unary on llama.cpp, still get the request whole.
