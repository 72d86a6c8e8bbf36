# A busy gateway billed clients that had already left

- **Found by:** an independent tester (a model) of the limits. Another found the HTTP/2 cases by reading.
- **Symptom:** With 14,000 other clients, 5 to 22% of keyless requests whose clients had left 200 ms earlier stayed billed. A keyed one lost its retention in the same way.
- **Cause:** The FIN waited in the event loop's queue, and the gateway asked the kernel only after a pause. A write that failed before its first byte also counted as a delivery.
- **Fix:** The end of every result is written only if `TCP_INFO`, read just before that write, shows no FIN. A response of which the kernel took nothing is not delivered.
  An HTTP/2 response also waits until its connection's earlier input is handled, since that may hold its `RST_STREAM`. A large response is checked before its first part, and a stream before its end, so that it can still retract its content.
  On 3 cores with a margin of 40 ms, 54 of 300 stayed billed before, and 0 after, with 122 credits. With 200 ms both had 0 there.
- **Tried:** In design only: writing first and crediting if the disconnect proves to be older. A client that half-closes, or sends `RST_STREAM` and reads on, would get the response free.
- **Cost:** One system call for each write of results, and two more for each HTTP/2 response. At 8,000 requests/s, in two runs each, a gateway used 0.35 cores before and 0.36 to 0.37 after over HTTP/1.1,
  and 0.38 to 0.39 before and 0.39 after over HTTP/2 with TLS, whose p99 was 39 to 55 ms before and 45 to 55 after. The peak was not measured. A client that half-closes while it waits never gets a result.
- **Test:** `TestTrackedResponseIsNotWrittenToAClientThatHasLeft`, `TestHTTP2ResponseWithoutADataFrameIsUnsent`, `TestBusyGatewayReadsADisconnectBeforeItAnswers`, `TestWholeStreamIsNotDeliveredToAClientThatHadLeft`, `TestResponseOfWhichNothingWasWrittenIsNotDelivered`, and `TestEveryCompletionEndsInOneJustifiedSettlement` (15 of 17 seeds failed before).
