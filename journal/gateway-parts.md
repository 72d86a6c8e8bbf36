# The parts of the gateway's state machine

## Problem

`lifecycle.Machine` had 141 methods in 663c033e, against 101 in 0.3.1. They read and wrote the 41 fields of a session and the 63 of a request directly, so a change to
shedding, credit or delivery needed a reading of the whole package. An earlier split had moved methods to `GuardClient` and `WorkerClient`, but not the state that they used.

## Design

A part is a type with its own files. Its state for one shard, request or link is a struct of its own inside `shardState`, `Request` or `Link`, and other parts call its methods.
`Machine` keeps the entry points and the order of the steps in a reply and in a tick. The package comment lists the parts.

| Type | Methods before | after | Fields before | after |
|---|---|---|---|---|
| `Machine` | 141 | 35, of which 28 are entry points | 27 | 11 |
| `Request` | 35 | 26 | 63 | 34: 14 inputs, 9 results, its shard and phase, and 9 parts' structs |
| `session` | 17 | 40 | 41 | 23 |
| `WorkerClient` | 62 | 28 | 14 | 9 |
| `GuardClient` | 37 | 49 | 5 | 7 |
| `Link` | 5 | 16 | 25 | 23 |
| `attemptQueue` | | 30 | | 13 |
| `linkPool` | 6 | 27 | 6 | 11 |
| `dispatcher` | | 25 | | 7 |
| `ticketTracker` | | 20 | | 8 |
| `countReporter` | | 19 | | 6 |
| `admission` | | 16 | | 9 |
| `resultFetcher` | | 14 | | 5 |
| `outputReader` | | 10 | | 3 |

The package grew from 6,954 lines to 8,266 without tests, by constructors, accessors and the headers of more files. That includes the later fixes of three bugs.
All parts still share the time, the catalog and the list of shards (`environment`), and a request's `phase`, `Attempt` and `Status`. `GuardClient` gained the route's state from the session, and is now the largest type.

| Option | Result |
|---|---|
| A package for each part. Not built | The parts queue each other's requests, and a request contains their state, so the imports would be circular. Each would need a type parameter or an interface for the request, and an exported name for every method |
| Embedded structs. Not built | Their fields would still be promoted to every method |
| One package, and a test that type-checks it and rejects the use of another part's field | Chosen. It takes 0.1 s, and found 13 such uses in the first draft |

## Checks

The simulation hashes every frame with its time. For 585 seeds of 11 scenarios, the hashes before and after the split are equal.

The first draft passed the package's tests and every promise, but 37 of 418 hashes differed. It charged a batch's credit before it decided whether the session was synchronized, and not after.
A session could so be synchronized while new attempts waited for credit. The protocol allows that, but the old order was restored.

`BenchmarkUnaryRequest` takes a request from `Submit` to its settlement. Medians of 25 alternating runs on two cores of a busy machine, whose runs range over about 150 ns:

| Step | ns for each request | 663c033e in the same series |
|---|---|---|
| The split | 402 | 378 |
| Reports and acknowledgements are filled in place | 500 | 477 |
| A request points to its tenant's share of a quota | 448 | 443 |

The remaining difference is within the noise. A request grew from 1,216 to 1,240 bytes.

## Names

*Epoch* and *reservation* each had four meanings.

| Word | Meaning | Now |
|---|---|---|
| Epoch | The period between two restores of a cluster | Epoch |
| | The period in which one Raft leader accepts proposals. A term can have several | Tenure |
| | The numbering of a gateway's session between two restatements | Generation |
| | The time at which a test's clock starts | Start |
| Reservation | A contract's floor, as far as live capacity backs it | Reservation |
| | Whether a connection counts against a tenant's reserved connections | Reserved count |
| | A first choice of the learner that the feed has not confirmed | First choice |
| | A port that `dev` holds while it starts | Port listener |

The slots that the scheduler keeps for contracts remain its *reserve*, and buffers and connections can still be *reserved*. No stored format, JSON field, metric or flag changed.
The golden samples of two session messages did, because their values are derived from the names of the fields.
