# Withheld jobs kept their slots at the leader

- **Found by:** an independent tester (a model) of the core, on real processes.
- **Symptom:** After the gateway with 95% of a contract's keyless requests was paused, 56 to 86 of 775 conforming requests on the other gateway missed their deadline. A regression of 05e0ceb.
- **Cause:** The worker answered a `Stop` for a withheld completion with `JobRunning`, so the leader counted its free slots as used for about 2.5 s instead of 1 s.
- **Fix:** The worker answers `JobWithheld`, and sends that unasked if a `Stop` came before the completion. The leader ends the job in its scheduler only.
  The ticket keeps its assignment, and nothing is logged or billed until the final outcome. A new leader counts the slots again until its own `Stop` is answered.
- **Measured:** 57 of 775 were late before (one run), and none in each of three runs after.
- **Cost:** One more value in `StopReply`. The slots of a silent gateway's jobs, with or without a key, still counted as used for 1 s (`silent-gateway-holds-slots.md`).
- **Test:** `TestWithheldJobReportsItsFreeSlots`, `TestJobThatFreesItsSlotKeepsItsTicket`.
