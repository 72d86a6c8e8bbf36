# A replacement with a smaller `--count` lacks results

- **Found by** an independent tester (a model) of results and reports.
- **Symptom.** A process with `--count 16` was paused until one with `--count 2` ran. After it resumed, 5 to 24 of 40 billed results were `result_unavailable`.
- **Cause.** The two split the names, but a transfer moved all results of a process or none.
- **Fix.** A process moves its results only if no name is pending. One that keeps some names writes a copy, because a result does not record its name.
- **Cost.** The copy holds the agent's mutex while it lists the results. Each process counts the other's results as unfetched until they expire. While both run, an expired result of an earlier registration is `result_unavailable`.
- **Test.** `TestProcessesThatSplitTheNamesBothHaveTheResults`. On real processes, 40 of 40 results are delivered.
