# Small contracts were late in a nearly full model

Figures are simulated: 256 slots, floors at 78%, half of them in 78 contracts of 16 requests/s, and a best-effort flood.

- **Found by:** an independent tester (a model) of the scheduler.
- **Symptom:** Small contracts waited while best-effort requests ran. Without `max_tokens` it was far worse than reported.
- **Causes:** The check for an idle slot counted jobs in transit as if they held one. And a share of 1.28 slots is rounded down to a concurrency of 1, while the 68 slots that rounding leaves were in no budget.
- **Fix:** That check allows for transit. A contract whose jobs usually end in time, and keep ending, may use those slots up to its unshrunk concurrency.

| Late, of all contracts' requests, with a commit of 3 and 25 ms | With `max_tokens` | Without | 39 small contracts turn to 10 s requests at once |
|---|---|---|---|
| Before | 0; 1.3% | 2.3%; 28% | 0; 10% |
| Transit only | 0; 0 | 2.3%; 28% | 0; 0 |
| Also the unclaimed slots, up to the unshrunk concurrency plus transit | 0; 0 | 0; 0 | 1.2%; 48% |
| The same, only while a job has ended within the usual time plus a commit | 0; 0 | 0; 0 | 0.09%; 8% |
| **Up to the unshrunk concurrency, while one has ended within the usual time** | 0; 0 | 0; 0.013% | 0.05%; 0.09% |

- **Cost:** The last column at 3 ms. Useful work rose: at 25 ms from 87.7 to 92.0%, and without `max_tokens` from 82.7 to 90.6%.
  With floors at 90%, which P7 does not cover, none is late with `max_tokens` (34% before), and 6% without (40%), at 25 ms.
- **Test:** `TestSmallContractsMeetTheirDeadlinesInAFloodWithASlowCommit`.
