# A process removes the saved results of one with a larger `--count`

- **Found by** an independent tester (a model) of restores and worker restarts.
- **Symptom.** Processes with `--count 2` and `--count 4` shared a name and a directory. The second stopped for longer than `--result-retention`, and 10 of 10 billed results were `result_expired`. For a first process that was drained and stopping, this was a regression.
- **Cause.** The first process loaded the results of names that it did not host, removed their file, and let them expire.
- **Fix.** The name of a saved file ends with its writer's count. A process that already has a name loads a file of a larger count, and leaves it on disk. The content of the files is unchanged.
- **Cost.** Such a file stays until the next process of the worker starts, even past the retention. That process counts all of its results as unfetched.
- **Still open.** A smaller process that loads the file before it has a name, as at its start or after an epoch change, removes it (`TestSavedResultsSurviveTheStartOfASmallerCount`). If it did not, a permanent reduction of `--count` would leave responses on disk forever, and every start would reload them. A full fix needs each result to record its name, and was not built.
- **Test.** `TestProcessLeavesTheSavedResultsOfALargerCount`. On real processes, 10 of 10 results are delivered, whether the first process is stopping or not.
