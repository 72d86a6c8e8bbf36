# A lagging or stalled follower counted as healthy

- **Found by** two independent testers (models), of storage and of the operator's tools.
- **Symptom.** A follower that was far behind, or whose disk was full, passed `status --check` and `/readyz`. Stopping or removing another guard then stopped the commits.
- **Cause.** A replica counted as soon as it answered heartbeats.
- **Fix.** It counts only once it is shown to be within 1 s of the commit index, on disk and applied. A removal waits until a quorum of the remaining voters is complete.
- **Test.** `TestIncompleteVoterDoesNotCountForARemoval`, `TestRestartedVoterIsCompleteOnlyNearTheCommitIndex`, `TestIncompleteReplicaIsAProblem`.
- **Cost.** A rolling restart waits for each guard to catch up.
