# A request counted as on time although its client gave up after the deadline

- **Found by:** an independent tester (a model) of the operator's figures.
- **Symptom:** A gateway was paused for 2.5 s, and 10 clients left after 2.2 s, with a deadline of 2 s. The report had all 10 on time, in a complete row.
- **Cause:** A gateway counted a late response only if it had the output and a client for it.
- **Fix:** It also counts a request that is past its deadline without output when it sees the client leave, or when it ends. If it did not get the logged latency, the row is incomplete.
- **Cost:** A client that left before its deadline, during a pause that outlasted it, counts too.
- **Test:** `TestCountsListARequestWhoseClientLeftAfterTheDeadline`.
