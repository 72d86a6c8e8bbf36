# Two revocations of guards at once stopped the cluster

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** Both `cert revoke` commands succeeded, and every request got 503.
- **Cause.** Each checked the majority against reports from before the other's commit.
- **Fix.** The check runs at the command's log position. A revoked guard counts as unavailable until the leader has a connection with a later certificate of it.
- **Cost.** None.
- **Test.** `TestConcurrentRevocationsOfGuardsKeepAMajority`.
