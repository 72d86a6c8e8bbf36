# Duplicates of one key stalled a shard after a failover

- **Found by** an independent tester (a model) of the core.
- **Symptom.** After 100,000 asynchronous repeats of one running request, a new leader decided nothing for 10 s, and another tenant missed 177 in-floor requests.
- **Cause.** Every duplicate held the ticket until it closed, and restating each hold scans all the others.
- **Fix.** On each gateway, one hold stands for all of a ticket's duplicates that have no client. At most 1,024 duplicates wait for one ticket.
  A reviewer (a model) still stalled a shard with 1,000 on each of 8 gateways, for 10 keys. Beyond 16 holders, the leader therefore indexes them, and reviews their ticket once in a step.
- **Cost.** A [further waiting duplicate](excess-duplicates-get-no-response.md) gets `guard_unavailable`, and can be retried.
- **Test.** `TestDuplicatesWithoutAClientShareOneHold`, `TestWaitingDuplicatesOfATicketAreLimited`, `TestManyHoldersOfOneTicketCostLinearTime`.
