# Delivering billed results

## Problem

In 05e2e58 a worker pushed each output whole into its connection, which closed at 128 MiB of backlog, and replayed from offset 0.
Every result went into one FIFO cache of 128 MiB. So a burst of large responses, a pause, a slow link or another tenant's traffic
lost results that were already billed. A cancellation was billed if the worker had sent a chunk, whether or not a client was there.

## Flow control

| Option | Verdict |
|---|---|
| A credit window for each request, as in HTTP/2 | Not built. It needs credit messages on every long stream, a scheduler and a cursor for each reader in the worker, and a second window for the link: 10,000 windows of 64 KiB overflow it again at each reconnection |
| A second connection for large outputs | Not built. Large outputs would still delay each other across tenants, and gateways already hold a connection to each of 2,000 workers |
| **Push what is small, read the rest by offset** | Chosen. The worker keeps no cursor, so resumption is the ordinary case. Either side may drop a push, which bounds memory without a message. The gateway alone decides whose block is next |

A link has 2 to 32 unanswered reads of 64 KiB. A fixed count cannot serve both cases: by arithmetic, 32 delay a small result by 1.7 s at
10 Mbit/s, and 2 carry 2 MB/s over a round trip of 60 ms. The limit follows the delay of the answers instead.

Measured through a proxy that limits the worker's output, with responses of 10 MB and another tenant's small requests, one run each on a shared machine:

| Link | | Large responses | Small requests |
|---|---|---|---|
| 100 Mbit/s, 6 responses | 05e2e58 | 3 got 410 | 1 of 2 failed; 3.0 s |
| | Now | All whole, in 5.0 s | 0 of 101 failed; median 23 ms, slowest 528 ms |
| 10 Mbit/s, 1 response | 05e2e58 | 410 | 1 of 2 failed; 2.8 s |
| | Now | Whole, in 7.3 s | 0 of 70 failed; median 89 ms, slowest 202 ms |

The 528 ms is probably the simulator, which builds each response on the event loop; it was not profiled.
With 300 lookups of one 5 MB result, the worker peaked at 82 MiB (6 GiB before), and none of 168 in-floor requests failed.

The cost is a map entry, a timer and a second copy for each result: `BenchmarkRequest` went from 1.35 to 1.88 µs (medians of 3, alternately), still without allocations.

## Keeping results

An acknowledgement moves a result from the store, which never evicts, to the old cache. Acknowledgements ride on the next dispatch. Sending them after a fixed
delay would add packets, since one link of a large fleet carries about 1.4 requests/s. A stopping worker gets no dispatch, so it asks.

Refusing by rejecting the assignment was dropped: the scheduler takes a rejection as a sign of a congested or hung worker, so one tenant could have
taken workers out of service. A leader that sheds after such a failure was dropped too, because it learns only from requests that it has already admitted.
The worker tells the gateways directly, for as long as the tenant is full. An in-floor request is still admitted (P1), and fails unstarted.

| Across a graceful restart | Verdict |
|---|---|
| Keep running until fetched | Needs no disk, but one forgotten result delays each restart by 10 minutes. Kept for workers without `--data-dir` |
| Hand results to another worker | Not built. There may be none, and a rolling restart would move each result many times |
| **Save to disk** | Chosen. The catalog lists a name's last 8 registrations, which also finds the results of a worker that lost its lease |

Left: a worker that is stopped for good with `--data-dir` takes its unfetched results with it.

## Billing

Only gateways know what was written to a client, and only the worker outlasts both a gateway and a leader without a log record for each stream. So gateways
acknowledge a stream's first content to the worker, within 50 ms. A cancellation can overtake that, so the worker asks the attached gateways and
delays the outcome, but not the slot, for up to 500 ms.

The retry that was not cancelled had another cause: the attempt that had timed out still held the ticket, because it has the body, and counted as a client. It now
says that its client is absent. A cancelling hold lasts a second longer than before, since the two gateways' messages can arrive in either order.

## Wrong guesses

- gob reports `io.EOF` for some damaged values, so a flipped bit read as an empty file until the reader went on to the checksum.
- The old tests stopped workers without acknowledging results, and hung for the whole retention: the cost of running without `--data-dir`.

The push-only link was last in the parent of fdf4b02.
