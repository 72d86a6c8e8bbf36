# After a failover in a store's outage, idle workers looked full

- **Found by:** an independent tester (a model) of workers.
- **Symptom:** 100 asynchronous results waited for a paused store. After an election, 40 of 40 conforming requests timed out on idle workers.
- **Cause:** A worker says once that a job's slots are free, and that is not logged.
- **Fix:** From cluster version 1, a restated hold says that no client waits, and the leader probes that ticket until its worker answers.
- **Tried:** In design only: repeating the worker's message, or probing every ticket. The first costs most in a long outage of the store, the second just after an election.
- **Cost:** One byte in each restated hold, and one probe for each such ticket after an election.
- **Test:** `TestNewLeaderAsksWhetherTheSlotsOfAnUnawaitedTicketAreFree`.
