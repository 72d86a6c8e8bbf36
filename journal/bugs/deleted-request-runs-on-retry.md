# A retry ran a request whose DELETE had been answered

- **Found by:** an independent tester (a model) of the core.
- **Symptom:** A `DELETE` was logged and answered, and then the worker reported that it had refused the request. The ticket failed with that retryable cause, and the client's retry ran and was billed, in 6 of 6 tries.
- **Cause:** Only an unassigned ticket's review turned a cancellation into the outcome. A worker's never-started failure kept its own cause, which frees the request ID.
- **Fix:** Every outcome passes one check: after a logged `DELETE`, one that would free the ID is `cancelled`.
- **Cost:** None known.
- **Test:** `TestDeletedRequestThatNeverStartedKeepsItsID`.
