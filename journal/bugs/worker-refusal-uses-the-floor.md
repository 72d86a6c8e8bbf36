# A request that only a worker finds invalid uses the floor

- **Found by:** an independent tester (a model) of the core, from recorded histories.
- **Symptom:** Requests that a worker answered with 400 were admitted as assured, and 15 of 15 valid ones of the same windows got 429.
- **Cause:** The floor is counted at admission, and nothing returned it.
- **Fix:** Gateways refuse what they can know. From cluster version 1, a token floor gets the estimate of any other invalid request back in the next window.
- **Open:** A request floor does not. A valid request that arrives before the worker's verdict would still be refused, as would all after the leader has told the gateways that the floor is full.
  A refund would also let one contract have any number of assured admissions in a window, and take the decision capacity of the others. It was not built.
- **Test:** `TestInvalidRequestIsRefundedToATokenFloor`. `TestRequestThatOnlyAWorkerFindsInvalidUsesNoFloor` is expected to fail.
