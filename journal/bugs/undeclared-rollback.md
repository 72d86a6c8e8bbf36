# A rollback that leaves no evidence can lose committed entries

- **Found by** a comparison (by a model) of the documented limits with the promises.
- **Symptom.** Two of three replicas commit an entry. One returns to an earlier disk image while the other is down, and elects a leader with the third. Damage to the very last write has the same effect, and a guard that returns to when it was alone leads alone.
- **Cause.** Every reachable disk is as it would be after an ordinary restart, or after a torn write that was never acknowledged.
- **Fix.** None. A replica would have to wait for all others after every restart or torn write. A power loss together with one lost disk would then stop the group, which P6 also forbids. `--watermark-dir` and `--restored` supply the missing evidence.
- **Test.** `TestUndeclaredRollbackLosesNoCommittedEntry`, which is expected to fail.
- **Cost.** None.
- **Later.** Watermarks became the default: ../copies-and-watermarks.md.
