# A reverted change of the store leaves tickets running

- **Found by:** an independent tester (a model) of workers and result stores.
- **Symptom:** After a wrong URL and its revert, 5 of 277 tickets stayed `running` until `request_timeout`, with their results in the working store.
- **Cause:** The queue dropped a write whose result was already at the location, and nothing reported its completion.
- **Fix:** A change of the store reports the completions that are stored there. It also cancels the writes to the former store, which may hang.
- **Cost:** none.
- **Test:** `TestRevertedChangeOfTheStoreCompletesAJobThatIsStoredThere`.
