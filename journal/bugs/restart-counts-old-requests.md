# A restarted guard counted old requests again

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** An idle guard's `floorguard_admitted_total` went from 2001 to 191, which `increase()` takes for 191 admissions.
- **Cause.** Only the contracts' counters skipped the entries that a process applies again at its start.
- **Fix.** All counters of requests and the latency histogram skip them. Voided records still count, since any is a bug.
- **Test.** `TestRequestsBeforeTheProcessStartAreInNoCounter`.
- **Cost.** None.
