# Tickets age too fast while cluster time catches up (open)

- **Found by:** an independent tester (a model) of the core.
- **Symptom:** With most clocks 20 minutes ahead, 6 of 6 running tickets failed with `timeout` at 80% of `request_timeout`, and their delivered tokens were unbilled. `report` called 15 of 15 timely requests late.
- **Cause:** A correction of 1 s to 30 minutes runs cluster time 25% fast. Ages exclude only logged steps.
- **Not yet tried:** Logging the accumulated correction in the catalog, under cluster version 1, and excluding it as steps are. Stepping from one minute on would be smaller, but makes a wrong step of minutes permanent at once.
- **Examined, not built:** One logged span with its total correction, prorated over each age. The leader corrects at most 10 ms in each control change, so the rate is 10% at rest and 25% while changes are urgent.
  A mean rate would then call some late requests timely. Exact ages need the running total in the catalog, and its recent history on each shard leader and gateway.
- **Test:** `TestTicketsDoNotAgeFasterWhileClusterTimeCatchesUp`, an expected failure.
