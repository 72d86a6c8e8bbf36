# A tenant's move away and back is a conflict between backups

- **Found by:** a developer, from a lead of an independent tester (a model) of storage.
- **Symptom:** After a restore, a tenant moved away and back. A second `restore` accepted a backup of its shard from the lost period. One request ID then had two billed tickets, and retries returned one or, after another move, the other.
- **Cause:** The catalogs of diverged backups were compared only by the tenant's current shard.
- **Fix:** Its lists of owners are compared too.
- **Cost:** `restore` refuses more combinations with a backup from a lost period.
- **Test:** `TestMoveAwayAndBackIsACatalogConflict`.
