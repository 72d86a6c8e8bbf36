# A downgrade loses the results in a shared directory

- **Found by:** an independent tester (a model) of saved results.
- **Symptom:** After the documented downgrade to 0.3.0, 10 of 10 billed results were `result_expired` if another worker with the same `--data-dir` started before their owner.
- **Cause:** The first worker of 0.3.0 loads and removes the file, and [the step](downgrade-loses-saved-results.md) left no copy.
- **Fix:** The step gives each such worker its own directory, with a copy. It removes the original only after every copy has succeeded.
- **Cost:** each of those workers holds the results until they expire.
- **Test:** `TestDocumentedDowngradeCopiesTheResultsForEachWorker`.
