# A lowered timeout extended a ticket

- **Found by:** an independent tester (a model) of billing. A regression of [timeout-precedes-the-bill.md](timeout-precedes-the-bill.md).
- **Symptom:** After a decrease of `request_timeout` from 25 s to 24 s, a stream on a paused worker ended at 26.65 s, against P4.
- **Cause:** The margin after a decrease had no upper bound.
- **Fix:** It ends at the latest with the previous `request_timeout`.
- **Cost:** A second decrease within that margin fails the streams that are older than the first new value unbilled. [Fixed since](decrease-of-the-timeout-is-forgotten.md).
- **Test:** `TestDecreaseOfTheTimeoutExtendsNoStream`.
