# A fault test raced with the guard when it removed its fault

- **Found by** a developer (a model), in one run on busy cores. It repeated in 2 of 40 runs there.
- **Symptom.** `TestLeaderHandsOverWhenItsRequestIDArchiveCannotWrite` failed with `not a directory`.
- **Cause.** The test removed the directory that blocks the guard's file in two steps. Between them, the guard replaced the empty directory with its file.
- **Fix.** The test renames the directory. Its workload and assertions are unchanged.
- **Cost.** None.
