# `apply` refused lower floors that end a shortfall

- **Found by:** an independent tester (a model) of the scheduler. A regression of [the stricter check of bursts](bursts-counted-by-their-starts.md).
- **Symptom:** Four contracts of 150 requests/s lost two of their four workers. `apply` refused to lower each floor to 75, which also lowers its default burst from 37 to 26.
- **Cause:** The check refuses only a higher excess, but computed each plan's with the larger of the live capacity and that plan's floors. The earlier plan was thus credited with 600 requests/s where 400 were live, and its excess seemed lower.
- **Fix:** Both plans are compared with the live capacity, so lower floors and bursts never raise the excess.
- **Cost:** None known. A new plan whose floors exceed the live capacity is not checked, as before.
- **Test:** `TestApplyAcceptsLowerFloorsThatEndAShortfall`.
