# The reserve was one count for a pool, whatever held it

- **Found by:** an independent tester (a model) of floors.
- **Symptom:** On workers that cannot cancel in time, with long best-effort requests running: a second shard lent the reserve (1,100 of 1,140 conforming requests late); a learner left it on
  slow workers, or on one that was then drained (about 1,500 of 5,850, and 900 of 1,140); requests with `n=4` found no worker with 4 slots, blocked another contract and outlasted `queue_timeout`.
- **Cause:** Each shard limited only the sum of its own pinned slots. Nothing limited them on one worker, or over all shards.
- **Fix:** Each worker has a pin limit: its slots less its part of the reserve, and one keeps room for the largest slot share. The guard places within it and overrides the learner. The assignment carries it,
  and the worker, which alone sees all shards, enforces it. Slots that a shard still pins after its allotment shrank do not count against its reserve. A queued request that only some workers can take blocks no other,
  and one that is rejected again and again ends at `queue_timeout`.
- **Cost:** Assignments have a new optional field, in node protocol 6. A long lent request of many sequences fits fewer workers.
- **Test:** `TestSecondShardDoesNotLendTheReserve`, `TestLearnerCannotChooseWhereTheReserveIs`, `TestReserveServesRequestsOfSeveralSequences`, `TestRejectedJobFailsAtQueueTimeout`, `TestJobOverItsPinLimitWaitsAndBlocksNoOther`.
- **Groups, undone** for `grouped-reserve-is-lost-with-few-workers.md`: A reserve that is spread evenly has few groups of 4 slots. With one shard, it was held in groups of up to half a worker, each at most a sixteenth of it. On 64 simulated workers, 0 of 4,221 requests with `n=4` were late, against 4,185 of 4,222.
  Useful slots beside idle floors fell from 89% to 82% with best-effort requests of 150 ms, and stayed at 77% with those of 1 s.
- **Open:** A contract that fills most of its share with several sequences is late. Even with groups, wider requests were late (2,023 of 2,047 with `n=8`). Groups of whole workers were tried: useful slots fell to 45% in `TestNonPreemptiveSlotsAreLentToJobsThatAreAboutToEnd`, which requires 60%, and a small pool lost most of its reserve with one worker.
  With several shards, the reserve follows the allotments' stripes, and grouping was not tried. `TestReserveServesAWholeShareOfSeveralSequences` is expected to fail.
