# Contract ends that passed in an outage put the guards in a crash loop

- **Found by** an independent tester (a model) of contracts and the catalog.
- **Symptom.** With 49,000 contracts, of which 300 ended in different seconds of an outage, each control leader ran out of memory.
- **Cause.** The first step built a plan of 5 MB for every missed end, though only the last few are kept.
- **Fix.** It skips to the last start or end that a shard can still use. The logged plans are the same.
- **Cost.** None.
- **Test.** `TestEndsThatPassInAnOutageNeedNoPlanEach`, whose step allocated 1.2 GB before.
