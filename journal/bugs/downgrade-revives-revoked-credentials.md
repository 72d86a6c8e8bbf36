# A downgrade must repeat revocations before a gateway starts

- **Found by:** an independent tester (a model) of the operator's tools.
- **Symptom:** After the documented downgrade, a key that was revoked since the upgrade worked again, also after the next upgrade. On 0.2.0 an admin token did too.
- **Cause:** 0.2.0 suspends nothing. In 0.3.0 any gateway's report ends the suspension of API keys, and this version accepted that state.
- **Fix:** The procedure starts only the guards, with blocked admin ports, until the revocations are repeated. This version suspends API keys whenever admin tokens are suspended, which 0.3.0 ends only at the acknowledgement.
- **Measured:** The new steps, without the port block, on processes of both releases, while a client sent the revoked key every 10 ms through the downgrade and the next upgrade. It never got 200, and the revoked token was refused after each. With the former steps and 0.3.0, the key now gets 503 after the next upgrade.
- **Cost:** Earlier API keys get 503 after an upgrade if a restore on 0.3.0 was never acknowledged.
- **Test:** `TestAPIKeysStaySuspendedAfterAGatewayReportOfAnEarlierRelease`.
- **Open:** After a downgrade to 0.2.0 and the next upgrade, `usage` of the lost period is `final`, and earlier cursors are accepted (`TestUsageThatADowngradeLostIsNotFinal`). The logs equal those of a cluster that was stopped meanwhile, so no reader of them can know. `restore` could leave a file from which the next upgrade logs the loss. That needs a catalog record of a loss without an epoch, and was not built.
- **Later.** The downgrade procedures were withdrawn, and that test with them.
