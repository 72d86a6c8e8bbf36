# A backup omitted the files that a prune saves

- **Found by** a review of the change that added `pruned-gateways`.
- **Symptom.** After `audit prune`, `backup` and `restore`, complete rows of the log's first 5 minutes were incomplete.
- **Cause.** A backup copied neither `pruned-gateways` nor `pruned-tickets`.
- **Fix.** `backup` and `restore` copy both, unless one is damaged or describes entries after the copy's end.
- **Test.** `TestRestoreAfterAPruneKeepsRowsComplete`.
- **Cost.** None.
