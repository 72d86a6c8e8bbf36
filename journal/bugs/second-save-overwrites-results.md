# A second save overwrites saved results

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** A worker was paused until a replacement with the same name and `--data-dir` had the name, and then resumed. Later both got SIGTERM, 1 s apart, or together after the guard had stopped. 20 of 20 billed results of the replacement were lost for good (`result_expired`). It showed in 6 of 6 runs, and in 0 of 2 controls. With simultaneous signals and a running guard, it showed in 0 of 2 runs, and in 1 of 1 on 0.3.0.
- **Cause.** `writeResultFile` replaces the file of another process. A process with `wasNameInUse` does not poll for that file, so its own save lacks those results.
- **Fix.** Every save writes a file with a new name, and a load reads all files of its worker. A process removes only a file that it has written or read. That also closes two paths to the same loss: a stopping worker without results removed another process's file, and a load could remove a file that was replaced after its read. A takeover now also reads the file of 0.3.0 after another worker has moved it.
- **Cost.** The poll lists the directory, four times in 100 ms. The content of a file is unchanged, and the earlier names still load.
- **Test.** `TestSecondSaveKeepsTheResultsOfAnotherProcess`, `TestSaveWithoutResultsRemovesOnlyTheFileOfItsProcess`, `TestTakeoverLoadsALegacyResultFileThatAnotherWorkerHasMoved`. On real processes, 30 of 30 results are delivered in both variants.
