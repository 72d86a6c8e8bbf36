# The last check of recorded histories for 0.3.1

An independent tester (a model) of the core checked 11 histories, with 265,565 attempts and 1,025 faults and operator actions, mostly on `3d275cd`.
P1 to P6, P9 and the bills had no violation beyond the known issues. The checker does not assert P8, or test a power loss. Of 30,378 requests that P7 covers, 20 were late.

These appeared in the histories, but were not reproduced on their own, so they have no test:

- A worker whose link dropped packets over 1,400 bytes stayed live and kept getting tickets. 16 of one contract's 5,218 requests were late.
- Two tickets were assigned to a worker that had stopped gracefully as an outage of the guards ended. They never ran, but failed finally, unbilled, with `worker_lost`.
- 4 of 619 rows of the last minute in `status` lacked 1 to 37 requests, without the mark `incomplete`.
