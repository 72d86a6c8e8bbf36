# Two tenants shared an ID after the clocks went back

- **Found by** an independent reviewer (a model) of the restore fixes.
- **Symptom.** A snapshot from clocks 2 hours ahead was restored twice with correct clocks, and then a later one. One tenant could read another's response.
- **Cause.** Cluster time never goes back, so both histories resumed at the snapshot's time, from which tenant, model and key IDs start.
- **Fix.** A tenant or model ID must also have passed on the median of the guards' wall clocks. Key IDs cannot wait, because `token recover` needs one, so they add the epoch, which follows a wall clock.
- **Test.** `TestRestoreAheadOfTheWallClocksDelaysNewTenantsAndModels`, `TestRestoresAheadOfTheWallClocksShareNoKeyID`.
- **Cost.** After such a restore, no tenant or model is created until the wall clocks reach the snapshot's time; `--dry-run` does not show that. IDs still rely on most wall clocks not repeating a period in two histories.
