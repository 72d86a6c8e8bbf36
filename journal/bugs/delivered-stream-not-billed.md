# A duplicate received a stream's tokens without a bill

- **Found by:** an independent tester (a model) of clients.
- **Symptom:** A duplicate read a stream and left, and the stalled original left over 1 s later. 3,003 delivered tokens were billed as 0.
- **Cause:** The leader forgot the delivery with the duplicate's hold, and took the last client's reason for the whole ticket.
- **Fix:** The ticket keeps that fact. If the leader does not know all clients of a shared ticket, as after an election, the worker decides from the
  gateways' Acks.
- **Test:** `TestClientThatLeavesCancelsOnlyAsTheLastHolder`, which had asserted the wrong bill, and
  `TestCancellationOfASharedTicketLeavesAnUnknownBillToTheWorker`.
- **Cost:** Node protocol 6. Such a cancellation can wait 500 ms for Acks.
