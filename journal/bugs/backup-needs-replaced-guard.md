# A backup knows only the guards of its time

- **Found by:** an independent tester (a model) of recovery.
- **Symptom:** A backup from before a guard was replaced did not restore: the new guard's name was refused, and the others waited for the old one.
- **Cause:** A restored group resumes only when every voter of its log is up, and a voter is known by its name and address.
- **Fix:** `restore --replace` gives the old member ID to the new guard. The identity file holds that until the first control change logs it.
  Appending an entry at the restore instead could conflict with the log of a cluster that still runs.
- **Cost:** Until it resumes, such a directory has `identity.json` in format 3.
- **Test:** `TestBackupFromBeforeAReplacementRestoresTheCurrentGuards`.
