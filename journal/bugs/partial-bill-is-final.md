# A disk does not know what followed its last entry

- **Found by:** independent testers (models) of recovery and of the operator's tools.
- **Symptom:** `usage --data-dir` of a stopped guard, or of an abandoned replica, printed 20 of 50 bills with `final: true`.
  `FLOORGUARD_DATA_DIR` overrode an explicit `--cluster`.
- **Cause:** The end of a log was compared with the range only if its last segment was sealed.
- **Fix:** Every log that comes from a directory, including the control log, must extend past the range. `--cluster` on the command line overrides the variable.
- **Cost:** `--data-dir` without `--to` is never final, nor is a range in whose following 5 s or later a shard logged nothing.
- **Test:** `TestUsagePastTheEndOfADataDirectoryIsNotFinal`, `TestClusterFlagOverridesTheDataDirectoryVariable`.
