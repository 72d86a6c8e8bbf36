# After a restore onto new addresses, running gateways stayed down

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** If a guard from `restore --replace` led the control group, running gateways answered 503 indefinitely.
- **Cause.** A gateway restarts only once the control leader has its revocations. It knew only the old addresses, and followers refused the report.
- **Fix.** A follower forwards the report to the leader.
- **Test.** `TestGatewaysReportToAControlLeaderAtANewAddress`.
- **Cost.** Guards accept the report from each other. If no guard keeps its address, gateways and workers still need a new `--guards`.
