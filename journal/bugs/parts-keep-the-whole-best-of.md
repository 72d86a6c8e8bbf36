# Each part of a split request keeps the whole `best_of`

- **Found by:** an independent tester (a model) of workers, by reading.
- **Symptom:** With `best_of` equal to an `n` above `--slots`, each part asked the server for all `best_of` sequences.
- **Cause:** The split rewrote only `n`.
- **Fix:** It rewrites `best_of` too.
- **Cost:** none.
- **Test:** `TestPartsOfAChoiceListHaveTheirOwnBestOf`.
