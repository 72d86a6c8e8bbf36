# `bench` changed the cluster that only the environment named

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** With `FLOORGUARD_CLUSTER` exported, the quickstart's `bench` line lowered a real tenant's floor from 900 to 200, and created 15 tenants.
- **Cause.** Every flag has a variable, and the `--cluster` of `bench` shares its name with that of the admin commands.
- **Fix.** No variable sets the `--cluster` of `bench` or of its steps.
- **Test.** `TestBenchIgnoresTheClusterVariable`.
- **Cost.** A script that relied on the variable must pass `--cluster`.
