# Open bugs at the edges of admission

- **Found by:** a review (by a model) of the journal and the documents.
- **Fix:** None was built. Each test was seen to fail, and the README's known issues describe the symptoms.

| Test | Cause |
|---|---|
| `TestHTTP2RequestsOfASlowSenderKeepTheirArrivalsThroughAPause` | The kernel merges unread packets under the last one's time: a request that had waited 800 ms had an age of 90 ms. An interpolated time could precede the sending (`http2.md`) |
| `TestEvictionResetsNoRequestOfALaggingClient` | HTTP/1.1 cannot announce the close of an idle connection, and without the close a new client would not be served (`overload.md`) |
| `TestReorderedArrivalDeniesNoConformingRequest` | A verdict is final when it is logged, before an earlier arrival may be known (`slot-shares-and-worker-health.md`). No bucket can fix it. With depth 1 and an interval of 10, the arrivals 6 and 12 must deny 12, which conforms if 0 is decided later. Granting 12 would exceed `burst` whenever 0 does not come, and waiting for every gateway would let one paused gateway delay all verdicts |
| `TestInFloorBodiesAboveTheByteRateAreAdmitted` | A floor of thousands, at 1 MiB for each request, exceeds any gateway's memory |
| `TestAssuredRequestWithoutMaxTokensIsNeverPreempted` | The size of the output is unknown at admission. Without the preemption, such requests would hold other contracts' slots |
