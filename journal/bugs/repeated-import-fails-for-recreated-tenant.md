# A repeated `key import` failed once a tenant had been deleted

- **Found by** an independent tester (a model) who ran the product as a provider would.
- **Symptom.** The unchanged row got `already belongs to key 3, with other fields`, and no new key of the file was added.
- **Cause.** Keys were compared by tenant ID, which a new tenant of the name does not keep.
- **Fix.** They are compared by the tenant's name, also if that is deleted. The key stays revoked. A real conflict names its field.
- **Cost.** None.
- **Test.** `TestImportCanBeRepeatedAfterItsTenantIsDeleted`.
