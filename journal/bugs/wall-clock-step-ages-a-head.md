# A step of a gateway's wall clock aged a request's head

- **Found by:** an independent tester (a model), from reading the code. It was not shown on processes, which needs a step of the machine's clock.
- **Symptom:** A forward step between a head's arrival and its read aged the request by the step. A large body then counted in an earlier window, or got `guard_unavailable` beyond 4 s.
  A refusal from the head was counted too early, and the gateway took the step for its own lag.
- **Cause:** The kernel stamps packets with the wall clock. Small requests have a monotonic bound, the age of the socket's last packet, but the read of a large body's head resets that.
- **Fix:** `MeasureReadAge` compares the wall clock with the monotonic clock, which one `time.Now` returns together. A timestamp from before the last step is converted with the earlier offset.
- **Cost:** One atomic load for each measurement. A packet that arrives after a forward step, and then waits longer than the step before any socket is measured, looks younger by the step.
- **Tests:** `TestStepOfTheWallClockAgesNoInput`, `TestPauseBetweenTheReadsOfTheClocksIsNoStep`, on simulated clocks.
