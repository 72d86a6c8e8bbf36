# A tenant's flex bodies made it miss its floor, and reports hid the wait

- **Found by:** a reader of the code (a model), and an independent tester (a model) of the system's limits.
- **Symptom:** Beside 400 clients with `flex` bodies of 900 KB, 90% of the same tenant's in-floor requests got `guard_unavailable`, on a gateway that was 17% busy. With 128 clients they took 2 s, and `report` showed none late.
- **Cause:** The first large bodies of a window were read at once, whatever they held, and the rest slept in one queue. A request's time started at its last byte, which TCP held back during that sleep.
- **Fix:** A body that may be in-floor never sleeps. Beyond the window's count, or if the tenant's recent bodies were mostly not covered by a contract, it is read in [turns](tls-handshake-collapse.md),
  with a queue for each size. One that proves not to be covered moves to the best-effort memory, and is throttled then. The wait for turns moves the request's arrival back, but not before its head.
  Both loads then had no failed or late request, and the `flex` rate stayed at 75 a second.
- **What failed:** At first those bodies shared a rotation with the handshakes. An independent tester (a model) saw 8 to 22% of them late behind those of 200 addresses. They now have a class of their own.
- **Not chosen:** to look for `service_tier` in the start of the body. It can follow the messages, and a body often arrives apart from its head.
- **Cost:** The gateway reads a `flex` body before it refuses it, in processor time that nothing else needs: its core was 94% busy under the 400 clients.
  A tenant with several contracts, or a token floor, is not throttled for bodies beyond a floor, because no head shows that.
- **Tests:** `TestOwnFlexBodiesKeepNoInFloorBodyWaiting`, `TestFlexBodiesLeaveTheInFloorLaneAndLoseTheImmediateRead`, `TestUncertainBodyPassesTheHandshakesOfManyAddresses`, `TestWaitForATurnCountsTowardsTheRequestsTime`, `TestUncertainBodiesLeaveRoomForSmallerOnes`.
