# One tenant's throttled requests made an idle gateway shed others

- **Found by** an independent tester (a model) of [an earlier fix](flood-on-saturated-cores.md), before a release.
- **Symptom.** Another tenant got 429 for about 140 of 356 best-effort requests, while the gateway used 6% of a core.
- **Cause.** A request's wait for its own tenant's limit on bodies or errors counted as a wait in its socket, and so as saturation.
- **Fix.** A request that such a limit delayed is no evidence of saturation.
- **Cost.** None.
- **Test.** `TestThrottledRequestsShedNoOtherTenant`.
