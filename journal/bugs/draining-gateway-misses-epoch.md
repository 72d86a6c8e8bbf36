# A draining gateway missed a new epoch, and left its requests unanswered

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** After SIGTERM and a restore, open requests got no response until after `request_timeout`.
- **Cause.** The gateway watched for the end of its epoch only before SIGTERM.
- **Fix.** The end of the epoch interrupts the drain. The gateway reports its revocations, answers `guard_unavailable`, and exits.
- **Test.** `TestDrainingGatewayFailsItsRequestsInANewEpoch`.
- **Cost.** A stopping gateway waits up to 2 s for the commit of that report. A new epoch shortens `--drain-delay`.
