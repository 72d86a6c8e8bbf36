# Tickets age too fast while cluster time catches up (open)

- **Found by:** an independent tester (a model) of the core.
- **Symptom:** With most clocks 20 minutes ahead, 6 of 6 running tickets failed with `timeout` at 80% of `request_timeout`, and their delivered tokens were unbilled. `report` called 15 of 15 timely requests late.
- **Cause:** A correction of 1 s to 30 minutes runs cluster time 25% fast. Ages exclude only logged steps.
- **Not yet tried:** Logging the accumulated correction in the catalog, under cluster version 1, and excluding it as steps are. Stepping from one minute on would be smaller, but makes a wrong step of minutes permanent at once.
- **Test:** `TestTicketsDoNotAgeFasterWhileClusterTimeCatchesUp`, an expected failure.
