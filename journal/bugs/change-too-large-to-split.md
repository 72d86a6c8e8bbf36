# Some changes exceeded 600 KB and could not be split

- **Found by** an independent tester (a model) of contracts and the catalog.
- **Symptom.** A tenant with over 13,600 keys could not be deleted, and at most 19,000 contracts could start later. The tester suspected that `token_weights` could not change for many token floors, which a test confirmed.
- **Cause.** One change had all revoked keys, all future contracts, or all reweighted floors.
- **Fix.** A deletion revokes 128 KB of keys, and the leader the rest in its next steps. Gateways already refused a deleted tenant's keys.
  From cluster version 1, future contracts are logged as edits; until `upgrade finalize` the old limit holds. Reweighted floors do not count in the limit, since 50,000 fit an entry.
- **Cost.** The log's later revocations name no admin token. Each new control leader passes over the keys once if any tenant is deleted. A change has one more byte.
- **Test.** `TestPruneRevokesAnyNumberOfKeysAcrossElections`, `TestChangeHasOnlyTheFutureContractsThatDiffer`, `TestTokenWeightsChangeForAnyNumberOfFloors`.
