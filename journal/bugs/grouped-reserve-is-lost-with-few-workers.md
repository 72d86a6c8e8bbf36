# A few workers took half of a grouped reserve with them

- **Found by:** an independent tester (a model) of the scheduler, before a release.
- **Symptom:** After a drain of the 8 least loaded of 64 workers that cannot cancel, 2,142 of 2,940 requests were late, with capacity at 9 times the floor.
- **Cause:** The groups of `reserve-is-one-count.md` put the reserve on 17 workers, which were therefore the least loaded.
- **Fix:** The reserve is spread evenly again. Then 0 of 2,940 were late.
- **Cost:** `TestReserveServesAWholeShareOfSeveralSequences` is expected to fail again.
- **Test:** `TestLossOfWorkersTakesOnlyTheirPartOfTheReserve`.
