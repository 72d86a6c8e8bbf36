# The last wrong answers

Each fault was reproduced through a real client on `floorguard dev`, on a shared machine. The tests are in `test/results` and `internal/gateway`.

## A worker that stops while it reaches no guard

The catalog showed it as lost and not as stopping, so a refused dial gave a final 410 for a result that was on its disk.

| Option | Result |
|---|---|
| Delay the exit until the guards have logged the shutdown | Not built: stopping a whole cluster would take `--shutdown-timeout` |
| Mark the workers whose silence began in an outage | Not built: it misses a worker that alone is cut off |
| Never answer 410 for a worker that is down | Not built: after every crash, clients would retry for 10 minutes |
| Answer 410 only on a gateway that saw the crash | Chosen. Its link ended without the request for acknowledgements that precedes a graceful exit, and the heartbeats ended at that time. It needs no new message |

## Small results in the cache

Unfetched results were never in the cache. Affected were responses and streams under 64 KiB that a gateway had written whole to a client who did not read them, and error
objects. With a cache of 4 MB, another tenant's 200 responses of 40 kB made the retry of one get 410.

Each tenant now has its own segments, of an eighth of its bytes. Their index is a list instead of a map, so I expected a cost only for lookups: `BenchmarkRequest` went from
2.19 to 1.95 µs (medians of 3, one tenant). Copying the small tenants' entries out of each evicted shared segment was not built: it breaks the order of tickets that lookups use.

## A retry during its tenant's keyed flood

A tenant had 32 lookups at a time, and beyond them a retry got 429: 9 of 40 in one of two runs with 400 flooding clients. **Wrong guess: that limit protected the gateway.**
The credit already bounds what reaches the leader. `flood-past-gateway.yaml` with a higher rate on its one gateway thread, alternated; no run missed a floor or a deadline:

| Attempts/s | Limit | Added p99, ms | Admitted/s | CPU µs: gateway, guard |
|---|---|---|---|---|
| 72,000, two runs | 64 | 50; 39 | 7,021; 7,234 | 13.1, 16.9; 13.6, 16.6 |
| | 8,192 | 46; 55 | 7,763; 7,382 | 13.4, 17.4; 13.1, 15.7 |
| 132,000 | 64 | 53 | 10,690 | 6.3, 6.8 |
| | 8,192 | 59 | 11,748 | 7.0, 8.6 |
| 132,000 over HTTP/2 | 64 | 58 | 6,011 | 7.6, 10.4 |
| | 8,192 | 49 | 5,747 | 7.6, 9.9 |

So the constant is gone, and lookups have the bound of every other queue. Sending gateways the fingerprints of recent keys was not built: it cannot cover the retention.
A tenant that fills its own 4,096 lookups or its best-effort memory still gets 429, which a bounded gateway cannot avoid.

That bound alone was too long for a slow round trip. In the gateway's test harness, at 40 ms with the least credit, 5,000 keyed requests/s queued past `decision_timeout`, and only 5 of
another tenant's 40 lookups were answered. The bound is now also what the credit can answer in half of that timeout, and all 40 are.
A separate quota for the duplicates that lookups find was built and not kept. Beside a flood of them at five times the leader's rate, it raised the answered retries from 34 to 39 of 40
with a leader that decides 1,000 attempts/s. At 3,000/s all 40 are answered without it.

## A contract whose default size fits no gateway

At 27,000 requests/s, 1 MiB each needs 53 GiB.

| Option | Result |
|---|---|
| Refuse it | Not built: it refuses most existing files |
| Lower the default `max_request_bytes` until it fits | Not built: one image would then be best-effort |
| Derive a byte rate from the live gateways' memory | Not built: another tenant's `apply`, or a new gateway, would change a contract |
| A byte rate in the contract, whose default fits the memory that every tenant has | Chosen. A gateway with just the memory that `apply` demands admitted 128 of 128 bodies of 1 MiB, two seconds' worth |

The rate reserves memory and refuses nothing, so no request is worse off. A refusal for lack of memory still counts as a missed floor, even above the rate.

## The sender of a worker's report

A connection with a worker's certificate closed another worker's ticket with a bill of 999 tokens. Workers may share a certificate, and reports are relayed between guards,
so the check is on the message: it carries the worker's random incarnation, which no other worker is told.

## A cancellation billed without received content

The product was wrong. A gateway counted content as delivered when it buffered it, although the client's FIN or RST_STREAM was already in its kernel. With the gateway paused
while 100 clients left before their first token, all 100 were billed, over either protocol; now none is. That the collapsed run at the peak had this cause is inferred, since its files are gone.

| Option | Result |
|---|---|
| Ask the socket for its state before each stream's first content | Not built: a system call for every stream, and it misses a FIN in flight |
| Decide at the disconnect | Chosen. A FIN acknowledges all that the client received, and the kernel stamps the arrival of an RST_STREAM |

Content that reached the client's machine is billed, read or not. So is content in flight when a TCP reset or an RST_STREAM crosses it, because nothing shows whether it was
read. The checker stays strict, and would report such a bill if the crossing took longer than its tolerance.

**Wrong guess: that a client which has sent a FIN or an RST_STREAM reads nothing more.** One filled its receive window with an earlier response, closed only its sending side, and then read
448 events that were not billed. Output after a FIN now counts as lost only once the client has answered it with a reset, for which the gateway waits up to 1 s. Resetting the connection
instead was not built: the output in flight would still arrive. An HTTP/2 client could also queue thousands of frames before its RST_STREAM. That now excuses at most 100 ms of output.

The 57 silent tickets of that run were not reproduced. From the code: the rule fires when a client saw a ticket and no outcome, and the generator starts no lookup after its drain
time. A client that times out then is counted without having asked, although P4 allows a ticket on a live gateway until `request_timeout`. The rule is stricter than the promise there, and stays.

## A gateway that can send but not receive

No mechanism keeps both P1 and P3 for the attempts that it sends before it can know. Take a floor of N. Gateway A sends N attempts just before a window ends, and gateway B then sends one.
In run 1, A receives the replies and tells its clients, and from then on nothing that it sends arrives. In run 2, A receives nothing, and is cut off in the same way. The leader and B have the same
inputs in both, for any length of time. P3 forbids an assured ticket for B in run 1, and P1 would demand one in run 2. Confirming tickets first only moves the cut to the confirmation's reply.

If A can still send, its statement that it saw no decision is a proof. But A can make it only by giving those attempts up, and a reply that is merely late by 45 ms, as in every election, must
still be used until `decision_timeout`. So the proof is safe only after 1 s, when the window and the decisions of its other requests are over. A retry with the same key within 3 s uses the ticket, so the unit is spent once.
