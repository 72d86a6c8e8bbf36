# A downgrade step gives a cluster another cluster's results

- **Found by:** an independent tester (a model) of saved results.
- **Symptom:** Two clusters shared a worker's `--data-dir`. After the documented downgrade of one to 0.3.0, 5 of 5 retries got the other's responses.
- **Cause:** The pattern `legacy-results-*` of [that step](downgrade-loses-saved-results.md) matched any cluster's directory, and 0.3.0 finds a result by its ticket alone.
- **Fix:** The step derives the directory's name from the cluster ID. It also says how to run it if the image has no shell.
- **Cost:** the operator looks up the cluster ID.
- **Test:** `TestDocumentedDowngradeIgnoresTheResultsOfAnotherCluster`.
