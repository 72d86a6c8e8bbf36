# Assured requests time out beside idle slots (open)

Figures are simulated: 256 slots, a 3 ms commit, four seeds.

- **Found by:** the measurement of [protected bursts](../protected-bursts.md).
- **Symptom:** A contract that needs 12 times its slot share gets 47 slots of the 100 that it needs, while most of the pool is idle.
- **Cause:** A conforming request takes only a slot that it can keep. The idle slots belong to a floor that may return, and to other contracts' bursts.
  The wait of 2 s after which a non-conforming request takes an idle slot also never ends here: only a contract's first job is tried, and that is always a new, timely one.

| After a backlog of 2 s, in an idle pool, the contract gets | Timeouts in 20 s | With 18 times its share, when the floors return and two contracts burst: late; conforming ones preempted |
|---|---|---|
| **No more** | 1,707 | 0; 0 |
| All but the shares and two deviations, protected | 4 | 1,501 of 62,900; 0 |
| That less half of the burst slots | 748 | 0; 0. It leaves other contracts' bursts of long streams almost no slot, which was not run |
| Any idle slot, as `borrowed` (`experiments/idle-slots-for-conforming-jobs.patch`) | 0 | 0; 687, against 4,862 timeouts |

No design ends this within the promises. If a contract holds slots that a returning floor needs, either its request is preempted or the floor's is late, and both break P7. A timeout beyond the slot share breaks none.
The last row serves the most requests, and is the choice if a contract far beyond its share should ever lose its protection.

- **Test:** `TestRequestsBeyondTheSlotShareDoNotTimeOutBesideIdleSlots`, expected to fail.
