# A restored assignment could leave before its preempted slot was free

- **Found by:** a reviewer (a model), as a lead.
- **Symptom:** With a cancel delay of 2 s, a restored assignment could preempt, but wait only 250 ms. After its rejection it could preempt again elsewhere. This was shown in a unit test only.
- **Cause:** Its `MaxWait` omitted the cancel delay.
- **Fix:** It includes it.
- **Cost:** Such a ticket waits longer on a worker with nothing to preempt.
- **Test:** `TestRestoredAssignmentWaitsForTheSlotThatItPreempts`.
