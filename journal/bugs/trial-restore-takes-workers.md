# A trial restore on spare machines took the running cluster's workers

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** Both workers became `lost`, and 50 of 50 in-floor requests got `capacity_shortfall`, even after the spare guards had stopped.
- **Cause.** The copy dialed the workers of the backup's open tickets. A worker left its epoch for any guard of a later one, and adopted that of the first guard that it met.
- **Fix.** Only a guard that the node has dialed itself sets or ends its epoch. A real restore closes the node's connections, so it dials its guards again and follows them.
- **Test.** `TestOnlyADialedGuardSetsOrEndsAWorkersEpoch`.
- **Cost.** A starting worker refuses the guards' connections until it has reached one guard.
