# A later contract for a forbidden pool was accepted, and then blocked every `apply`

- **Found by** an independent tester (a model) of contracts and the catalog.
- **Symptom.** From its start the floor was reserved, its requests got 404, and even another tenant's suspension was refused.
- **Cause.** The check omitted future contracts, and refused any catalog with such a contract, whether or not the change made it.
- **Fix.** It covers future contracts, and refuses only what the change causes. A stored one stays reserved until it is changed.
- **Cost.** None.
- **Test.** `TestLaterContractNeedsAccessToItsPool`.
