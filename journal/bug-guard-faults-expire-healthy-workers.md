# Repeated guard faults can expire healthy workers (open)

- **Found by:** a review (by a model) of `simulation.md`, bug 10, and then the simulation's `-stress`: 1 of 5,000 seeds. It was not shown on processes.
- **Symptom:** In seed 2827, the only guard stops three times in 2 s, and is then cut off from the workers. It expires two of three healthy workers, and reports a shortfall.
- **Cause:** Silence accumulates across leaderships. Those workers sent no heartbeat in a leadership of 0.7 s, although no partition affected them; why they had not reconnected was not traced.
  The partition added 0.7 s. No gap in the log reached the 1 s after which workers get time to reconnect.
- **Fix:** None was attempted here. `simulation.md` records the earlier attempts: a longer grace would keep a dead worker for over 2 s.
- **Cost:** None.
- **Test:** `TestRepeatedGuardFaultsExpireNoHealthyWorker` is expected to fail. The failing seeds change with the simulated traffic: a later run failed 2 of 9,000, and both were traced.
  In one, the only guard that the worker reached for most of its lease could not forward to the leader. In the other, all six guards restarted twice in 1 s, and the two that the worker then reached gave it no answer;
  its heartbeat reached the leader 4 ms after the expiry. In both, the leader had heard nothing for a whole lease, as from a dead worker.
