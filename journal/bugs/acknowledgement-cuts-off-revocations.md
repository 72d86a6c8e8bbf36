# `restore acknowledge` cut off the revocations that a gateway was repeating

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** A tenant with 100,000 keys was deleted after the backup. The restore was acknowledged within seconds, and two of three sampled keys stayed valid.
- **Cause.** A report takes one change for each 128 KB of keys. `ApplyRestoreReport` ignored it from the acknowledgement on, and the guard confirmed it as complete. A gateway that reconnected later was ignored too.
- **Fix.** A report of the lost period is also accepted after the acknowledgement, for the credentials that were created before the resumption.
  The acknowledgement waits while the leader is amid a report, so those keys go from suspended to revoked without being valid in between.
- **Cost.** A gateway's certificate can revoke the API keys from before a restore until the next one; a gateway sees their secrets anyway. Revoking tokens and certificates could stop the cluster, so that ends with the acknowledgement or an hour after the resumption, whichever is later.
  The acknowledgement takes as long as the report, and a second more. A report that begins after it, or that an election interrupts, leaves its keys valid until it has passed them.
- **Test.** `TestReportAfterTheAcknowledgementRepeatsRevocations`. `TestGatewayRevokesOnlyKeysOfALostPeriod` asserted the bug, and now asserts that a report from outside the lost period is ignored.
- **A regression,** found by an independent tester (a model) of the change: a late report revoked the last admin token, for good. After the acknowledgement it now revokes tokens only if one that can write remains (`TestReportAfterTheAcknowledgementLeavesATokenThatCanWrite`).
- **A bug of that fix,** a lead of an independent tester (a model): a report that spared the last writing token also left revoked read-only tokens valid. It now revokes them, within the same hour (`TestReportThatSparesTheLastWritingTokenRevokesReadOnlyTokens`).
- **Older backups.** A backup from before `upgrade finalize` restores cluster version 0, whose reports have no certificates. An independent tester (a model) found that `docs/operations.md` did not say so.
