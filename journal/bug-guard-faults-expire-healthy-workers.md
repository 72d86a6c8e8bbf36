# Repeated guard faults can expire healthy workers (open)

- **Found by:** a review (by a model) of `simulation.md`, bug 10, and then the simulation's `-stress`: 1 of 5,000 seeds. It was not shown on processes.
- **Symptom:** In seed 2827, the only guard stops three times in 2 s, and is then cut off from the workers. It expires two of three healthy workers, and reports a shortfall.
- **Cause:** Silence accumulates across leaderships. Those workers sent no heartbeat in a leadership of 0.7 s, although no partition affected them; why they had not reconnected was not traced.
  The partition added 0.7 s. No gap in the log reached the 1 s after which workers get time to reconnect.
- **Fix:** None was attempted here. `simulation.md` records the earlier attempts: a longer grace would keep a dead worker for over 2 s.
- **Cost:** None.
- **Test:** `TestRepeatedGuardFaultsExpireNoHealthyWorker` is expected to fail, and does at its first seed.
