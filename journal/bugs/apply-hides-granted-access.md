# `apply` said "No changes." while it gave a recreated tenant a private model

- **Found by** an independent tester (a model) of contracts and the catalog.
- **Symptom.** A tenant's name was deleted and created again. Applying the unchanged `models` list granted access without a line of output.
- **Cause.** The difference compared names, and the old list had the deleted tenant's.
- **Fix.** A deleted tenant is shown as `NAME (deleted)`.
- **Cost.** None.
- **Test.** `TestApplyShowsAccessForARecreatedTenant`.
