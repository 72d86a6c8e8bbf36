# A downgrade needs a new archive

- **Found by:** an independent tester (a model) of storage.
- **Symptom:** After a downgrade to 0.2.0, archived bills became unreadable.
- **Cause:** The steps left the archive job running, and 0.2.0 copies diverged segments.
- **Fix:** The steps stop the jobs, and start a new archive with the new binary.
- **Cost:** A second archive.
- **Test:** The steps were run on processes of both releases. There is no Go test, because no code changed.
