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

## Leads of the testers of 0.4.1's first fixes

These were seen by independent testers (models), and are not traced.

- In histories whose client lagged on a starved machine, cancelled keyless HTTP/2 requests stayed billed, and tokens arrived after unbilled timeouts. A controlled test showed 0 of 200.
  None of that tester's seven histories with TLS and faults passed its checker cleanly. None had a double run; the last had no violation of billing, but unexplained `guard_unavailable` and `result_unavailable`.
- One overloaded run with faults and mixed releases admitted 5 requests of a floor that had just been raised to 7. Six lighter runs did not repeat it.
- One soak with only graceful restarts had 13 unbilled `gateway_lost` within 2.3 s, at a load average of about 1,100. A second run was clean.
- A keyless HTTP/2 client that grants no window, and then leaves, gets a credit for completed work. It receives no output.
- Behind nginx, a keyless client that sends only TLS's `close_notify` is billed (4 of 4).
- `TestDashboardFiguresEqualTheReport` failed once beside other load on its three cores.
- A frozen watermark disk leaves `status` healthy.

These come from reading the code.

- In a long outage of the result store, open asynchronous tickets fill `max_concurrency`, and synchronous requests are refused.
- A former shard's lagging follower can pass on an old count of open tickets. One silent cell pauses every result's retention.
- A brief wrong clock step ends contracts and keys for good. `worker drain` ignores future contracts.
- `shard remove` does not check the limit of 10,000 owners first, so over 5,000 tenants should fail midway.
- A restore registers departed gateways again, so the SLA stays `unknown` until they are retired.
- A model server's `/health` that turns to 404 counts as healthy, and one failed status request while a worker learns its server weakens the profile.
