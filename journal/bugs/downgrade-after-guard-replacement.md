# A downgrade cannot use `--replace`

- **Found by:** an independent tester (a model) of storage.
- **Symptom:** The earlier releases' guards exited with "identity.json has format version 3".
- **Cause:** The first control leader logs the replacement, which those releases cannot do.
- **Fix:** The steps restore the backup's own guards, and repeat the replacement afterwards.
- **Cost:** Without the replaced guard's address there is no downgrade.
- **Test:** The steps were run on processes of both releases. There is no Go test, because no code changed.
