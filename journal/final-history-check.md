# The last check of recorded histories for 0.3.1

An independent tester (a model) of the core checked 11 histories, with 265,565 attempts and 1,025 faults and operator actions, mostly on `3d275cd`.
P1 to P6, P9 and the bills had no violation beyond the known issues. The checker does not assert P8, or test a power loss. Of 30,378 requests that P7 covers, 20 were late.

These appeared in the histories, but were not reproduced on their own, so they have no test:

- A worker whose link dropped packets over 1,400 bytes stayed live and kept getting tickets. 16 of one contract's 5,218 requests were late.
- Two tickets were assigned to a worker that had stopped gracefully as an outage of the guards ended. They never ran, but failed finally, unbilled, with `worker_lost`.
- 4 of 619 rows of the last minute in `status` lacked 1 to 37 requests, without the mark `incomplete`.

## With the result store and credits

A model that wrote none of the product recorded histories with 75% keyless requests, 50% streams and 10% asynchronous ones, under kills, pauses, partitions, scale-downs, moves and store outages. All 23 planted violations were detected.

| Build | Histories | Attempts | Bills | Faults | Credits | Billed results that a present client could not get |
|---|---|---|---|---|---|---|
| 0.3.1, as a control | | | 18,483 | | | 65 |
| Up to `75d5c431` | 16 | 420,624 | 270,442 | 426 | 814 | 0 |
| `69446042` | 4 | 102,806 | 76,894 | 146 | 267 | 0 |

The last four had no violation of any rule. The first 16 had six, all with S3: twice a missing marker object made a delivered result unavailable, and a stall of the new server left two tickets open and two results unmoved, which were credited.
Their excused cases were 1,459 bills after partial output, 90 of absent clients, 120 disconnects that crossed the output, and 12 credits for output that a failing gateway had written.
P8, power loss, TLS, proxies and real model servers were not covered.
