# A response that its gateway delayed counted as on time

- **Found by** a review of the journal and the documents against the promises.
- **Symptom.** A gateway was paused for 2.5 s while a request with a deadline of 2 s ran. The report had it on time.
- **Cause.** Latency ended at the log entry of the outcome.
- **Fix.** The leader tells the gateway the logged latency, and the gateway counts responses that it had only after the deadline. If it learns the outcome only in a new session, as after a long pause, the row is incomplete. The latency figures still end at the log entry, and the network to the client is not measured.
- **Cost.** Up to about 4 bytes in each outcome that a gateway receives. The counts are new in shard entry version 4.
- **Test.** `TestResponseThatAPausedGatewayDelaysIsLateOrUnknown`, `TestCountsListALateResponseUnlessTheLogShowsItAsLate`, `TestReportCountsALateResponseOfATimelyOutcome`.
