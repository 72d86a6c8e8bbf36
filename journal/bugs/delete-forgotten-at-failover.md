# A new leader forgot an answered DELETE

- **Found by:** a lead of an independent tester (a model), reproduced on separate processes.
- **Symptom:** `DELETE` answered `running`, and the leader failed before its Stop reached the worker. The request completed and was billed.
- **Cause:** Only the leader's memory had the cancellation. A gateway repeats it only while its client waits.
- **Fix:** A `Cancel` record commits before the answer, and every later leader stops the ticket.
- **Cost:** One record for each `DELETE` of an open ticket. Shard entry version 4, and snapshot version 3 while such a ticket is open.
- **Test:** `TestDeleteSurvivesAnElection`, `TestSnapshotKeepsARequestedCancellation`.
