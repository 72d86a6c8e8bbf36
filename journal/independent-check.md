# The independent check

`bench` shares authors and assumptions with the product. [test/blackbox](../test/blackbox/README.md) was written from the
documentation alone, by someone who read none of the code.

## Choices

- Live capacity comes from the record of injected faults, never from the guard, so a wrong shortfall cannot excuse a missed floor.
- One model has capacity equal to its floors and one has twice as much, so one run covers P1 at its limit, P2 and P7.
- The model server, the client and the fault record share one clock on a machine that no fault touches.
- Go's HTTP client resends a POST that has an `Idempotency-Key`. The check disables that, or attempts would be missing from the record.

## Run on separate machines, product commit c876e56

Two clusters of 14 virtual machines ran at once: 3 guards and 3 gateways with 2 cores each, 6 workers and a learner with 1, and an
8-core witness. Traffic was tunnelled, and CPU steal reached 19%. The load was `--scale 8`, about 2,600 new requests/s for 4.6 minutes.

Each cluster had 30 faults: 8 of the learner; 7 of a leading guard (2 kills, 2 pauses, a wipe, a rollback, a SIGTERM); a kill, a pause
and a SIGTERM of a gateway, and of a worker; a worker kill that causes a shortfall; 5 partitions (each guard, one of them one-way; a
gateway with a worker; all guards apart); and power loss on a worker, on all guards, and on all machines.

| Checked | 1 shard | 6 shards | Violations |
|---|---|---|---|
| Attempts, with the final lookups | 1,625,091 | 1,586,673 | |
| P1: contract requests | 259,784 | 257,847 | 0 |
| P2: requests in or around a shortfall | 8,127 | 8,201 | 0 |
| P3: tenant-seconds; executions | 1,807; 480,437 | 1,806; 443,503 | 0 |
| P4: tickets; observations of an outcome | 487,450; 1,009,620 | 450,366; 932,736 | 0 |
| P4: tickets that lost a gateway or worker | 2,140 | 1,928 | 11 reported, by a wrong rule |
| `guard_unavailable` within 1 s + 100 ms | 69,101 | 69,922 | 3,569 and 1,248 reported; open |
| P5: request IDs | 487,393 | 450,319 | 0 |
| P6: acknowledgements of tickets; of refusals | 1,114,288; 125,086 | 1,029,265; 154,423 | 0 |
| P7: covered requests (late) | 126,554 (40) | 125,916 (419) | **6 shards: all 4 contracts, 99.61 to 99.88% on time** |
| P8: admissions in 8 learner faults | 36,368 | 36,490 | 0 |
| P9: cross-tenant queries | 26,225 | 23,925 | 0 |
| Billing: outcomes | 487,450 | 450,366 | 0 |

### P7 with 6 shards

Every late request followed a fault of one guard. The elections in the logs took about 55 ms, but admission stalled for up to 0.5 s:
at partitions (213 late), at an orderly SIGTERM (92), at a pause (1), and after a kill, wipe or rollback, mostly as the guard returned (113).
Above 4 shards gateways relay through one guard. On loopback under light load, at commit 4c8374f, one of nine guard pauses stalled
admission for 414 ms with `--routing relay` (the others at most 69 ms), and none of nine for over 83 ms with `direct`. The cause is not established.
With one shard, the return of a rolled-back guard stalled admission for 0.26 s, within the 0.1% allowance.

### Other findings

- 31 admitted best-effort tickets failed with `capacity_shortfall`, which was documented only as a refusal.
- Fourteen short best-effort tickets of one tenant, admitted as a guard rejoined, stayed unassigned for 10 s and failed with `timeout`.
  No promise forbids that, but the queue is documented as sized for 100 ms.

## Where the check was wrong

| Rule | Error | Replacement |
|---|---|---|
| An in-floor refusal names the shortfall | It took every request as in-floor until the floor was *admitted*. In a shortfall, a request beyond the first `floor_rps` *offered* is best-effort | The request's rank among the offered ones decides |
| A ticket ends within 5 s of losing its worker | It counted tickets whose first assignment was to the restarted worker | Any assignment made before the restart counts, not only the last |
| `guard_unavailable` within `decision_timeout` | It included the client's TCP connect, while thousands of connections opened at once. Answers took up to 1.56 s. In a repeat, 80 probes on the gateway's own loopback took at most 1.055 s, except one of 1.119 s | It counts from the established connection, with the same limit |

The last two replacements have passed only on one machine. That the connect time explains all the late answers is not shown.
