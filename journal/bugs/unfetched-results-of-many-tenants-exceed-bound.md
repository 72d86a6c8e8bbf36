# The unfetched results of many tenants exceed their bound

- **Found by:** an independent tester (a model) of limits.
- **Symptom:** 400 tenants with one batch each filled 800 MiB under a bound of 256 MiB, with 1.5 GB resident.
- **Cause:** A tenant below its minimum always had room, whatever the total. The garbage collector then doubled the heap.
- **Fix:** A minimum is at most a quarter of what is free below a ceiling. The ceilings rise from asynchronous best-effort jobs (20/32 of the bound) to awaited assured ones (30/32), so each kind leaves room for the next. Each kind of best-effort job keeps 1/32 of its own. Above 128 MiB of results, the worker lowers `GOGC` in proportion, to 10 at least.
- **Tried:** the free room of assured jobs was first measured from their ceiling. A lone tenant then got 77 results instead of 82, which an existing test noticed. Best-effort jobs first had no reserve; a reviewer (a model) showed that three contracts' results then refused all of them.
- **Measured:** 4,000 tenants with batches of 1 MB, the default bound, and `RLIMIT_DATA` of 3 GiB: 1,280 MiB of results and 1,502 MiB resident. The worker of 0.4.0 stopped answering.
- **Cost:** a tenant with no result can now be refused, once others have filled its ceiling. Jobs that are running still add their results.
- **Test:** `TestUnfetchedResultsOfAllTenantsStayWithinTheBound`, `TestContractsUnfetchedResultsLeaveRoomForBestEffortTenants`.
