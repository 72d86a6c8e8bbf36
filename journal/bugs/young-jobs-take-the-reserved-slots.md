# Requests without `max_tokens` took the room for several sequences

- **Found by:** an independent tester (a model) of the scheduler, before a release.
- **Symptom:** A contract started 24 long requests within its share and its deadline. All 5 of another's requests with `n=12` were late, with 41 of 64 slots idle.
- **Cause:** The check of the reserved worker counted only long-running jobs. A job of unknown length is one only after its deadline.
- **Fix:** It counts every conforming job. Then 0 of 5 were late.
- **Cost:** Requests that may be long also avoid that worker while short ones run there.
- **Test:** `TestJobsThatStartWithinOneDeadlineLeaveTheReservedSlots`.
