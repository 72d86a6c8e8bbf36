# A model server's failure fails the results that wait for the store

- **Found by:** an independent tester (a model) of clients and connectors, by reading.
- **Symptom:** When a server hung, finished jobs whose writes were pending ended with `worker_error`.
- **Cause:** `AbortJobs` treated every cause like the loss of the registration.
- **Fix:** A failure of the executor leaves those jobs alone.
- **Cost:** none.
- **Test:** `TestFailureOfTheExecutorSparesAJobThatWaitsForTheStore`.
