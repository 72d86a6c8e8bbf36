# Audit commands failed through a single follower

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** Through one forwarded port, `usage`, `report` and `audit export` failed with "no guard is the leader with a majority" on a healthy cluster.
- **Cause.** The client needed a connection of its own to each group's leader.
- **Fix.** If the members do not answer directly, the reachable guard relays the reads. It relays only to the admin addresses of current members.
- **Test.** `TestOneReachableGuardIsEnough`.
- **Cost.** Relayed history passes through that guard.
