# Three tests acknowledged a restore before a running shard had resumed

- **Found by:** a run of the whole CI on a host that withheld over a third of the CPU time.
- **Symptom:** In `TestNewModelHasNoBillsOfASkippedShard`, a worker of a new model never got a lease.
- **Cause:** The test. It forced the acknowledgement 0.4 s before shard-0 elected its leader, in a later epoch than the control group's. That is another restore, and while it is unacknowledged, new models wait for the shard that the test keeps stopped.
- **Fix:** The tests wait until the catalog has shard-0's epoch. Their assertions are unchanged.
- **Also in that run:** `TestStarvedGatewayKeepsItsFloors` and `TestSlowLearnerDelaysNoRequestBeyondItsBudget` failed, and are unchanged. Directly afterwards, side by side at 62 to 64% steal, 0.4.0 failed the first in two runs of three, and this build in none.
