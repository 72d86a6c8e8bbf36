# A deadlocked llama.cpp was taken for a reloading one

- **Found by** an independent reviewer (a model) of the fixes for model servers.
- **Symptom.** After 3 of 567 SIGTERMs the server deadlocked. 25 s later its worker was ready and its ticket open. `TestStoppedLlamaServerFailsItsUnaryRequests` failed with these symptoms in 1 of 132 runs.
- **Cause.** Presumably the signal handler waits for the lock of the server's queue. `/health` then answers and `/props` hangs, exactly as in a reload, for which the worker waits 5 minutes.
- **Fix.** A reload now requires an earlier `is_sleeping` in `/props`; `../lost-requests.md` has the cost. That test then passed in 440 of 440 runs, and in 8 of them the worker found a hang.
- **Test.** `TestDeadlockedLlamaCppIsNotTakenForAReloadingOne`.
