# A gateway cannot know that it saw the last revocation

- **Found by:** an independent tester (a model) of recovery, and a review (by a model) of the journal.
- **Symptom:** After a restore, a key that was revoked after the backup completed 20 of 20 requests. It took a gateway that had restarted or been cut off, or two restores.
- **Cause:** A gateway's report of its revoked keys ended the suspension.
- **Fix:** A report only repeats revocations. Keys stay suspended until `restore acknowledge`.
- **Cost:** All earlier API keys get 503 until an operator acknowledges.
- **Test:** `TestRestoreStartsAnEpoch`, `TestRestoreSuspendsKeysUntilTheAcknowledgement`.
