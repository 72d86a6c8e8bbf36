# Leads that did not show again

These come from earlier entries of the journal. Each was run on `floorguard dev` with simulated workers, on one machine, with 2 to 4 cores and a deadline of 300 ms.
The loads are far below those of the first observations, so a result here does not prove that the cause is gone.

| Lead | Run | Result |
|---|---|---|
| A backlog is late after all guards restart (`cut-off-gateway.md`) | 290 requests/s for a floor of 300; all guards killed for 0.3 s and for 1.5 s; once on 4 cores and once on 2 | The late requests number no more than those open or sent during the outages, and the next second had none. The slowest refusal took 968 ms |
| Best-effort tickets stay unassigned for 6 to 10 s (`independent-check.md`) | 500 best-effort requests/s, about twice what was served, while 8 guards, workers and gateways were killed and restarted in turn; twice | No `timeout`. The slowest client waited 2.5 s; in the second run the slowest logged outcome took 3.1 s |
| Logged arrivals are 43 to 47 ms off (`failover.md`) | 200 requests/s for 40 s without a fault; once. The original was at the peak, which was not run | The median offset of each second was 0.1 to 0.2 ms |
| Workers that are cut off from the gateways make requests late (`request-path.md`) | 4 of 8 workers cut off from both gateways for 3 s, at 390 requests/s; once | 12 of 3,510 were late, all sent within about 30 ms of the cut. P7 leaves out requests on a machine as it fails |
| 1,500 connections that write 1 MB at once delay assured requests (`front-end.md`) | The sender on a core and an address of its own; twice with a wrong key and twice with a best-effort one | 0 of 4,560 late; p99 57 to 60 ms, against 55 ms without it |

A restore undoes later drains: a worker that was drained after the backup served requests after `restore acknowledge`. A drain is a change of the catalog, and a
restore loses those. The restore procedure has the operator repeat drains while the earlier API keys are still suspended.

**Not run:** a full day of request IDs at the peak (`request-id-store.md`). It needs about 750 GB of disk, and filters of 42 GB that exceed the memory.

## Leads of the scheduler that were tried

| Lead | Result |
|---|---|
| Queued requests end long after `queue_timeout` | Reproduced and fixed: `bugs/wait-on-workers-outlasts-queue-timeout.md` |
| A new leader does not restore which jobs are demoted | In one run, 11 streams completed although their floor was lowered, the leader killed and the floor restored. Workers did keep every demotion for good, which is fixed: `bugs/demotion-outlasts-its-cause.md` |
| Tickets that were never dispatched get `worker_lost` | It repeats, and breaks no promise. With all gateways and guards killed under load, and the workers stopped before the guards returned, 28 tickets got `worker_lost`, each with a committed assignment. With the workers kept, none did: they fenced 14 assignments, whose IDs stayed free. Only the gateway and the worker know whether an assignment was dispatched. With both gone, freeing the ID could run a request twice (P5) |

## Leads that have not been tried

These were seen once by a tester (a model), or come from reading the code.

- A change of the workers' mix changes the shares, and may demote streams until they fit again.
- llama.cpp ends a chat stream with an error once its output is invalid UTF-8, which a `logit_bias` can cause. Output before that would be delivered and, as the billing rule says of a failure, not billed.
