# A second save overwrites saved results

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** A worker was paused until a replacement with the same name and `--data-dir` had the name, and then resumed. Later both got SIGTERM, 1 s apart, or together after the guard had stopped. 20 of 20 billed results of the replacement were lost for good (`result_expired`). It showed in 6 of 6 runs, and in 0 of 2 controls. With simultaneous signals and a running guard, it showed in 0 of 2 runs, and in 1 of 1 on 0.3.0.
- **Cause.** `writeResultFile` replaces the file of another process. A process with `wasNameInUse` does not poll for that file, so its own save lacks those results.
- **Fix.** Open. No fix was attempted.
- **Test.** `TestSecondSaveKeepsTheResultsOfAnotherProcess`, an expected failure. It calls the two saves in order, without signals.
