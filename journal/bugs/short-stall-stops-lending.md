# A stall below 250 ms at a worker's start stopped its pool's lending

- **Found by:** `TestEveryServer`, in which an idle worker lent no slot, once, on an overloaded machine. That run kept no log of the measured delay, so this cause is inferred.
- **Symptom:** With a stall of 220 ms during the measurement, a server that cancels at once got that cancel delay. It exceeds a quarter of a 300 ms deadline, so the worker counted as unable to cancel.
- **Cause:** A silent trial was repeated only from 250 ms.
- **Fix:** It is repeated from 50 ms, or the time of 8 tokens if that is longer.
- **Cost:** A worker on a busy machine, or with one slot, can measure more often before it starts. A stall in every measurement still gives a wrong delay.
- **Test:** `TestStallDuringTheMeasurementIsNoCancelDelay`.
