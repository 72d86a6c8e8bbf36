# `audit archive` waited for a paused writer without a message

- **Found by** an independent tester (a model) of the operator's tools, as a lead from the code.
- **Symptom.** While a paused archiver held `archive.lock`, another neither ended nor printed anything.
- **Cause.** The wait for the lock had no output.
- **Fix.** After 2 s it logs a warning with the path and the remedy. It keeps waiting: the holder may resume in mid-write, and a timeout would also fail behind a long first copy.
- **Cost.** None. The archive still stands still until the holder resumes or ends.
- **Test.** `TestBlockedArchiverNamesTheLockAndThenContinues`.
