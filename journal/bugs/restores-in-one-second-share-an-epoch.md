# Two restores within one second shared an epoch

- **Found by** a script that restores one backup ten times: 3 of 7 runs failed, and none of 12 on a build whose rounds took longer.
- **Symptom.** The gateway did not restart, kept the catalog of the lost history, and reported the worker unreachable. Terms and IDs of the lost history could repeat.
- **Cause.** An epoch is the wall clock's second.
- **Fix.** A replica does not resume in the second in which it first could. 8 of 8 runs pass.
- **Cost.** A restore takes up to 1 s longer.
- **Test.** `TestRestoresInQuickSuccessionHaveDifferentEpochs`.
