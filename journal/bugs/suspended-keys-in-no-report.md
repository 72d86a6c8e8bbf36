# Requests with suspended keys were in no report

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** From a restore until `restore acknowledge`, 100 in-floor requests got 503. Their windows read as idle and complete.
- **Cause.** The gateway answered without counting.
- **Fix.** It counts each such inference request as an unconfirmed attempt of the key's tenant. It has not read the body, and the key may have been revoked after the backup, so the request is in `floor_unknown` and not in `floor_missed`.
- **Test.** `TestRestoreWithoutGatewaySuspendsKeys`.
- **Cost.** The attempt counts for each of the tenant's contracts. `status` names it as a problem for 10 s.
