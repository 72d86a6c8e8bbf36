# A copy must keep the format of its source

- **Found by:** an independent tester (a model) of recovery.
- **Symptom:** Version 0.2.0 refused the backup of its own data that the upgrade procedure prescribes.
- **Cause:** `backup` and `restore` wrote `identity.json` in their own format.
- **Fix:** They keep the source's version.
- **Cost:** None.
- **Test:** `TestCopiesKeepTheIdentityFormatOfAnEarlierRelease`.
