# A lost history has used the next key IDs

- **Found by:** a review (by a model) of the restore.
- **Symptom:** After a restore, new keys got the IDs of lost ones. Repeating a lost revocation by ID then revoked another key, or the recovered admin token.
- **Cause:** A key's ID was its position in the catalog.
- **Fix:** In a new epoch, IDs continue from the seconds between 2025 and the epoch's start.
- **Cost:** A decision with such a key takes about 3 more bytes in the log, before compression. An ID can still repeat at a second restore, if more keys were
  created after the first than seconds have passed. That stays open: an ID has 32 bits, so a finer clock overflows, and waiting for it would
  limit creation to one key per second (`TestSecondRestoreReusesNoKeyIDOfABulkCreation`).
- **Test:** `TestRestoreNeverReusesAKeyID`.
