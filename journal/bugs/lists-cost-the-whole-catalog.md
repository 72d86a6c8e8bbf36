# One tenant's `GET /v1/models` or `GET /v1/contracts` made others late

- **Found by** two independent testers (models), of contracts and of the limits.
- **Symptom.** With 5,000 adapters or 20,000 contracts, 500 to 600 such requests a second saturated a gateway, and other tenants' in-floor requests were late or refused.
- **Cause.** Each request resolved every model, or scanned and copied every contract, on the event loop.
- **Fix.** A tenant's contracts are found by binary search. The slot budgets, the encoded list of public models and each tenant's private names are computed when a request first needs them after a change.
  With the tester's load on 3 cores, the gateway's core went from 99% to 25% busy for the models, whose response has 350 KB, and from 100% to 7% for the contracts (one run each).
- **Cost.** A tenant's private models now follow the public ones in the list. The responses are still not shed.
- **Test.** `TestListsAllocateNothingForOtherTenants`, `TestCachedListsFollowEveryChange`.
