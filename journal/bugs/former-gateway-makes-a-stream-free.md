# A stream's hung former gateway made it free

- **Found by:** an independent tester (a model) of the clients' record. A regression of [margin-cut-the-wait-for-offsets.md](margin-cut-the-wait-for-offsets.md).
- **Symptom:** A keyed stream's first gateway hung, and a healthy one delivered and reported all output to the retry. The stream was unbilled. The [bound on that wait](paused-gateway-underbills-a-stream.md) fixed the tester's three settings, but not a `request_timeout` of 3 s with a cancel delay of 310 ms: 0 of 63 tokens.
- **Cause:** The wait for the silent gateway started again when the executor was overdue, and when it stopped. A start in the last 100 ms waited 500 ms, beyond the leader's timeout.
- **Fix:** The first request for offsets sets one deadline, which can only decrease. That case is billed for 63 of 63.
- **Cost:** An executor that does not stop no longer prolongs the wait for a paused gateway beyond the larger of that deadline and half of the margin.
- **Open:** A stream that first stops in the last 100 ms still waits 500 ms, as the README says.
- **Test:** `TestExecutorsStopDoesNotExtendTheWaitForASilentGateway`.
