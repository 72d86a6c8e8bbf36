# A request that only a worker finds invalid uses the floor

- **Found by:** an independent tester (a model) of the core, from recorded histories.
- **Symptom:** Requests that a worker answered with 400 were admitted as assured, and 15 of 15 valid ones of the same windows got 429.
- **Cause:** The floor is counted at admission, and nothing returned it.
- **Fix:** Gateways refuse what they can know. From cluster version 1, a token floor gets the estimate of any other invalid request back in the next window.
- **Open:** A request floor does not.
- **Test:** `TestInvalidRequestIsRefundedToATokenFloor`. `TestRequestThatOnlyAWorkerFindsInvalidUsesNoFloor` is expected to fail.

## The refund, built and not kept

`experiments/refunded-request-floor.patch` returns the unit at the outcome, and passes that test. On processes, one run each, with a floor of 15 and five windows for each row:

| Each window has | Valid requests admitted, of 75: before | With the refund |
|---|---|---|
| 15 invalid requests, and at once 15 valid ones | 9 | 74 |
| 15 invalid, and 15 valid after 0.3 s | 0 | 75 |
| 20 invalid, and 15 valid after 0.3 s | 0 | 60 |

It keeps P1 only if the verdict comes before the next request, and before the leader tells the gateways that the floor is full. And it breaks P3:
ten clients that sent only invalid requests got 260 assured admissions in one window, against a reservation of 15.

No rule keeps both. An in-floor request must be admitted as assured, and logged, before a server may see it (P1, P6), and until that server answers, a valid and an invalid one look alike. So a floor's worth of invalid
requests gets a reservation's worth of assured admissions. A valid one in the same window must then be admitted as assured by P1, and must not be by P3.
Only a verdict before the admission would help, and a model server gives some verdicts only when it is asked to generate.
