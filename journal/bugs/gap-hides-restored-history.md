# A longer log may be the lost one

- **Found by:** an independent tester (a model) of storage.
- **Symptom:** With a restored directory and a kept, pruned one, `usage` billed 0 of 20 requests and `audit verify` passed.
- **Cause:** The reader omitted whatever preceded a gap. That was in part a regression of the fix for abandoned replicas.
- **Fix:** It refuses directories of which the shorter ends in a later term.
- **Cost:** At a gap, an archive's last segment is read. A lost history that is the shorter one is still omitted without an error.
- **Test:** `TestGapDoesNotHideARestoredHistory`.
- **Later.** Sources must be linked by the hash chain: ../copies-and-watermarks.md.
