# Guards could not open catalog changes of an earlier build

- **Found by** an independent tester (a model) of storage.
- **Symptom.** After an upgrade from an unreleased build whose log had a change of format 6, every guard panicked at startup.
- **Cause.** `TenantIDsEpoch` was appended to format 6 without a new version.
- **Fix.** A change with that field has format 7.
- **Cost.** Format 6 as the unreleased builds between the two changes wrote it is unreadable. No release wrote either form.
- **Test.** `TestFormat6HasNoTenantIDsEpoch`.
