# A changing route to the guards expires healthy workers (open)

- **Found by:** an independent tester (a model) of the [bound on a search's heartbeats](late-answers-multiply-heartbeats.md).
- **Symptom:** Six workers always reach exactly one of 7 guards. When that guard changes, the audit log can show a false shortfall (P2).
- **Attempt:** The bound was undone. The table has the runs with a false shortfall, up to three at once on 3 cores of a busy machine.

| The guard changes every | Before the bound | With it | After its undoing |
|---|---|---|---|
| 1.1 s | 1 of 2 | 1 of 2 | 1 of 4 |
| 4.4 s | 2 of 2 | not run | 3 of 3 |

- **Cause:** Not traced. Four of the five runs at 4.4 s first failed at 18.1 to 18.2 s, about 1.4 s after the change to guard-4, which the workers had not reached since the first partition.
- **Test:** `TestChangingRouteToTheGuardsCausesNoFalseShortfall` is expected to fail.
