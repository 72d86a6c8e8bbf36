# Fourteen tenants' long polls left the others no lookup

- **Found by** an independent tester (a model) who reviewed the reserve of queries.
- **Symptom.** Another tenant got 429 for 100 of 100 lookups and cancellations, lost a billed result, and paid for a request that it tried to cancel.
- **Cause.** Each tenant may take half of what is free, so fourteen in turn leave nothing.
- **Fix.** Each tenant has a minimum: 16 open lookups, and one connection for them.
- **Cost.** The limits can be exceeded by those minimums.
- **Test.** `TestOtherTenantsLookupsLeaveEachTenantAMinimum`, `TestEachTenantKeepsAShareOfQueriesOnAFullGateway`.
