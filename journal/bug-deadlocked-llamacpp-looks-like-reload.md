# A deadlocked llama.cpp is taken for a reloading one (open)

- **Found by** an independent reviewer (a model) of the fixes for model servers.
- **Symptom.** After 3 of 567 SIGTERMs the server deadlocked. 25 s later its worker was ready and its ticket open. `TestStoppedLlamaServerFailsItsUnaryRequests` failed with these symptoms in 1 of 132 runs.
- **Cause.** Presumably the signal handler waits for the lock of the server's queue. `/health` then answers and `/props` hangs, exactly as in a reload, for which the worker waits 5 minutes.
- **Open.** No fix was built. Requiring an earlier `is_sleeping` in `/props` would miss a server that sleeps and wakes between two polls. Without the wait, a slow reload fails requests (`bug-llamacpp-reload-fails-requests.md`), which takes no fault at all.
- **Test.** Expected to fail: `TestDeadlockedLlamaCppIsNotTakenForAReloadingOne`.
