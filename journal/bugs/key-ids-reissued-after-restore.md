# A lost history has used the next key IDs

- **Found by:** a review (by a model) of the restore.
- **Symptom:** After a restore, new keys got the IDs of lost ones. Repeating a lost revocation by ID then revoked another key, or the recovered admin token.
- **Cause:** A key's ID was its position in the catalog.
- **Fix:** In a new epoch, IDs continue from the microseconds between 2025 and the epoch's start, and an ID has 64 bits. A first fix counted seconds in 32 bits,
  and a bulk creation overtook that clock. IDs are stored as varints, so earlier data are read unchanged.
- **Cost:** Such an ID has 14 or more digits. A decision with it takes up to 7 more bytes in the log, before compression.
- **Test:** `TestRestoreNeverReusesAKeyID`, `TestSecondRestoreReusesNoKeyIDOfABulkCreation`.
