# Complete rows of `report` lacked late requests

- **Found by:** [the release's check](../release-check.md#the-two-rows-of-report), whose records could not tell the gateway's delay from its client's.
- **Reproduced** on processes, by a client that takes the kernel's receive timestamps: 1,000 requests/s for 60 s, a deadline of 300 ms, and about 70 pauses of 330 to 400 ms.
- **Cause:** A gateway took a response's time when it buffered it. It writes after the rest of the round, which is long when a backlog ends.
- **Fix:** The gateway reads its clock just before it flushes a connection, and counts the wait until then, for a unary response and for a stream's first content.

| Paused | Requests | Before: late at the client, in complete rows | After |
|---|---|---|---|
| The guards | Unary | 11,172, 10,735 | 11,941, 11,942 |
| The gateway | Unary | 8,598, 8,400 | 8,457, 8,454 |
| The gateway | Streams | 8,698, 8,300 | 8,510, 8,512 |

One run each. A row was wrong by up to 42 requests before, and by at most 1 after. No omitted request was more than 20 ms late.

- **Not chosen:** The time after the round's writes, which calls written responses late if a pause follows. The end of the write, which a tenant could delay by not reading, and so earn missed deadlines.
- **Cost:** One clock reading for each flushed connection, in rounds with an assured response, and 24 bytes for each request. It was not measured at the peak.
- **Test:** `TestWaitForAWriteCountsTowardTheDeadline`.

## Open: a delay after the write

No fix is possible. Take two runs: in one, a proxy or the client's machine acknowledges the bytes and passes them on at once; in the other it holds them past the deadline.
The gateway sends and receives the same packets at the same times in both, since HTTP acknowledges no response. Every log is thus the same, and a report that is right for one run is wrong for the other,
unless it calls every request unknown. The TCP acknowledgement would add only the first hop, whose receive window the tenant controls. `TestResponseThatIsDelayedAfterItsWriteIsLate` is the second run, and is expected to fail.
