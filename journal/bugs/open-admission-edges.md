# Open bugs at the edges of admission

- **Found by:** a review (by a model) of the journal and the documents.
- **Fix:** None. The sections below have the attempts and arguments. Each test was seen to fail, and the README's known issues describe the symptoms.

| Test | Cause |
|---|---|
| `TestHTTP2RequestsOfASlowSenderKeepTheirArrivalsThroughAPause` | The kernel merges unread packets under the last one's time: a request that had waited 800 ms had an age of 90 ms. An interpolated time could precede the sending (`../http2.md`) |
| `TestEvictionResetsNoRequestOfALaggingClient` | HTTP/1.1 cannot announce the close of an idle connection, and without the close a new client would not be served (`../overload.md`) |
| `TestReorderedArrivalDeniesNoConformingRequest` | A verdict is final when it is logged, before an earlier arrival may be known (`../slot-shares-and-worker-health.md`). No bucket can fix it. With depth 1 and an interval of 10, the arrivals 6 and 12 must deny 12, which conforms if 0 is decided later. Granting 12 would exceed `burst` whenever 0 does not come, and waiting for every gateway would let one paused gateway delay all verdicts |
| `TestInFloorBodiesAboveTheByteRateAreAdmitted` | A floor of thousands, at 1 MiB for each request, exceeds any gateway's memory |
| `TestAssuredRequestWithoutMaxTokensIsNeverPreempted` | The size of the output is unknown at admission. Without the preemption, such requests would hold other contracts' slots |

## HTTP/2 arrivals: the socket has lost the times

A probe read one byte of each of 8 waiting messages with its timestamp, with `SO_TIMESTAMP`, `SO_TIMESTAMPNS` and `SO_TIMESTAMPING` in turn. The messages were sent 100 ms apart, or all at the time of the last.
In all six runs, all eight ages were 100 or 101 ms. The two schedules give the reader the same input, but P1 puts their requests in different windows, and P3 forbids counting the second in a window before it was sent.
A fix needs an observer that runs during the pause, such as a privileged packet capture or a proxy. A paused virtual machine has none.

## Eviction: one of the clients must lose

With N idle HTTP/1.1 connections at a limit of N, an in-floor request arrives on a new one. Serving it needs a close. The server can announce that only in a response, and an idle connection has no request.
So whichever connection it closes, and whenever, that client's request can be in transit. A build without evictions did not finish the test in 60 s, and the idle timeout has the same race.

## Bodies above the byte rate: no finite gateway can keep this

P1 allows a whole floor on one gateway. At 5,000 requests/s of 1 MiB that is 42 Gbit/s, and each body must be read before its decision, which records its hash. It must then be kept until a worker starts it, since a ticket was issued.
Capacity is declared in requests, so P1's condition bounds neither. A spool on disk, which was not built, would pass the test's 10 MB and move the limit to the disk's rate and size. Refusing such contracts would refuse released ones that send small bodies (`../floors-at-the-gateway.md`).

## No `max_tokens`: each choice breaks a promise

Two requests without `max_tokens` can be the same bytes, and one ends within `max_request_tokens` while the other does not. P1 needs the first admitted as assured, so the second is too, and a stream's header has said so before its size is known.
When the second holds the slot that a conforming request needs, it can be preempted, which is the present behavior. It can keep the slot, which breaks the other's P7. Or it can be cut and billed as complete, which changes answers on an idle cluster too if the limit is sent to the server,
and contradicts the released manual. Only the first is explicit and unbilled.
