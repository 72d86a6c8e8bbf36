# The journal

One file for each design decision: the problem, the options with their figures, what failed, and the choice. A file describes the code of its time.
[bugs/](bugs) has an entry for each bug, and [experiments/](../experiments) the designs that lost.

## The guard and its rules

- [The guard pattern: who checks whom](guard-pattern.md)
- [A guard that checks](checking-guard.md)
- [Where the counting happens](where-counting-happens.md)
- [What a window is](window-definition.md)
- [Arrival order](arrival-order.md)
- [Token floors](token-floors.md)
- [Tenants' limits](tenant-limits.md)
- [Models apart from pools](listed-models.md)
- [Request IDs and tickets do not age by a clock step](clock-steps.md)
- [The admin API refuses what it cannot check](admin-checks.md)
- [Certificate revocation](certificate-revocation.md)
- [Gaps in the decision IDs of an overloaded shard](decision-id-gaps.md)
- [The store of old request IDs](request-id-store.md)
- [The shard leader's components](shard-components.md)
- [The parts of the gateway's state machine](gateway-parts.md)

## Replication, storage and upgrades

- [The log and recovery](log-and-recovery.md)
- [The replica's components](replication-components.md)
- [Failover](failover.md)
- [A failover whose cost does not grow with the open tickets](standby.md)
- [Recovery from an election under load](election-recovery.md)
- [A leader's failure at the peak, by the millisecond](leader-failure.md)
- [Where a leader's failure goes, and a stalling leader](stalling-leader.md)
- [Placing leaderships by load](leader-placement.md)
- [Cluster identity, restores and expiring certificates](cluster-epoch.md)
- [Copies, watermarks and unlinked sources](copies-and-watermarks.md)
- [Checkpoints in the control log](control-checkpoints.md)
- [Rolling upgrades by a cluster version](cluster-version.md)
- [Catalog changes by increments](catalog-increments.md)
- [The tail latency of an eviction, and a day's request IDs](eviction-spikes.md)

## Results and bills

- [Delivering billed results](result-delivery.md)
- [The result store](result-store.md)
- [A write-ahead log for the results in a data directory](result-log.md)
- [Credits for lost results](credits.md)
- [Credits and reads in progress](keyed-reads.md)
- [A stream that its own output ends is billed for its delivered part](no-free-output.md)
- [Reading the audit log](audit-reads.md)
- [Rollups and request ID filters](rollups.md)
- [Gateways register in the control log](gateway-registry.md)
- [Live counts that agree with the clients](live-counts.md)
- [`outside_share` rests only on measurements](outside-share-from-measurements.md)
- [The last wrong answers](last-wrong-answers.md)

## Overload

- [Overload, pauses and floods at the gateway](overload.md)
- [Overload at the leader: a gate for each contract, and the leader's credit](overload-at-the-leader.md)
- [Headroom at the gateway](gateway-headroom.md)
- [One credit for overload, and weights for load balancers](credit-and-weights.md)
- [Shedding on standing queues, not on ordinary delay](standing-queues.md)
- [Overloads that sustained themselves](congestion-collapse.md)
- [The peak with TLS](tls-peak.md)
- [Floors that a gateway missed](floors-at-the-gateway.md)
- [Assured streams first, on links and at the gateway](stream-priority.md)
- [A gateway whose machine is the bottleneck](packet-loss.md)
- [A gateway's machine that does not recover from a queue in the network](packet-limited-collapse.md)
- [HAProxy in a flood](balancer.md)
- [A shard's decision capacity](decision-capacity.md)
- [A gateway that reaches the guards but no worker](cut-off-gateway.md)

## Scheduling and the learner

- [One scheduler, and health that no tenant controls](one-scheduler.md)
- [Rights from contracts](scheduler-budgets.md)
- [Which scheduling rules have a gain](scheduler-ablation.md)
- [Headroom or preemption](headroom-or-preemption.md)
- [Slot shares, fair shares and worker health](slot-shares-and-worker-health.md)
- [Dividing a model's slots among shards](allotments.md)
- [Budgets for prompts on a batching server](prompt-budgets.md)
- [Placement by prefix](prefix-placement.md)
- [Timings that outlive an overload](repeated-timings.md)
- [A conforming burst is not preempted](protected-bursts.md)
- [Token floors beside three simpler designs](token-baselines.md)
- [A request for a worker that has just failed](worker-failure.md)
- [Measuring a request without a tokenizer](request-size.md)
- [Who asks the learner, and how long it waits](learner-hop.md)
- [No request waits for the learner](standing-proposals.md)
- [The learner's models](learner-models.md)
- [How the controls run](controls.md)

## Model servers and tenant APIs

- [The backend path](backend-path.md)
- [What a worker may conclude from its server](cancellation-and-progress.md)
- [Telling a failed model server from a busy one](worker-hang-detection.md)
- [Ending a request that its server has lost](lost-requests.md)
- [Unary requests stay unary, also on llama.cpp](unary-stays-unary.md)
- [Cache isolation fails closed](cache-isolation.md)
- [Finding a server that serves another model](served-model-check.md)
- [Outputs are validated, and servers get a generated copy of the schema](output-validation.md)
- [Unknown fields are refused, and idle streams get comments](request-fields-and-keepalives.md)
- [The Responses and Messages APIs](responses-and-messages.md)
- [HTTP/2 at the gateway](http2.md)

## Speed

- [The roofline of one request](roofline.md)
- [Attributing added latency](latency-attribution.md)
- [Pacing, packets and crossings on the request path](request-path.md)
- [Pacing only while cores are scarce, and what limits the peak](pacing.md)
- [The gateway's HTTP front end](front-end.md)
- [One event loop for the gateway and the worker](event-loop.md)
- [CPU time for each request, outside the guards](cpu-per-request.md)
- [More streams on a core](streams.md)
- [Large bodies on the backend path](large-bodies.md)
- [The guard's throughput and its cost at low rates](guard-throughput.md)
- [Deciding on two cores](deciding-stage.md)
- [The scheduler on a second core, again](scheduler-overlap.md)
- [The CPU time of an idle guard](idle-guard.md)
- [Switches that are off by default](switches.md)

## Shards and cells

- [Cells: the gateways' side](cells-gateways.md)
- [Workers in cells](worker-cells.md)
- [Routes and batches with 640 gateways](relays.md)
- [Fan-in at 640 gateways and 20,000 workers](fan-in.md)
- [When a gateway changes its route to a shard leader](gateway-routing.md)
- [Which connection carries a reply](reply-routes.md)
- [Heartbeats of 20,000 worker processes](worker-heartbeats.md)
- [A worker's search for another guard](worker-search.md)
- [Must an outage of the control group stop admission?](control-outage.md)
- [Moving a tenant between shards](tenant-moves.md)
- [Removing a shard](shard-removal.md)

## Operations

- [Zones](zones.md)
- [Fleets that change](fleets.md)
- [Dashboard](dashboard.md)
- [The dashboard's history](dashboard-history.md)

## Tests and benchmark tools

- [The whole-cluster simulation](simulation.md)
- [Fault tests on real processes](fault-tests.md)
- [Two tiers of tests](test-tiers.md)
- [The checker](checker.md)
- [Checking delivered output](delivery-checks.md)
- [Checking requests without a key](keyless-benchmark.md)
- [The load generator](load-generator.md)
- [A simulator that behaves like a batching server](batching-simulator.md)
- [Assigning cores on a crowded machine](core-assignment.md)
- [The CPU cost of 2,000 simulated workers](worker-fleet-cpu.md)
- [The test of long prefills counted a backlog against its alarms](long-prefill-test-counted-a-backlog.md)

## Runs

- [The baseline: v0.1.0](baseline-v0.1.0.md)
- [Earlier measurements](earlier-measurements.md)
- [Runs at the peak, against 05e2e58](peak-runs.md)
- [Corvane and the tenfold on separate machines](separate-machines.md)
- [Where the time goes at full size](where-the-time-goes.md)
- [The peak with TLS on separate machines](tls-on-separate-machines.md)
- [What the fixes cost together](cost-of-fixes.md)

## Reviews and independent checks

- [The state of every bug that was known in 0.4.0](bug-round-status.md)
- [The independent check of 0.4.0](release-check.md)
- [The last check of 0.4.1](last-check.md)
- [The independent check](independent-check.md)
- [The last check of recorded histories for 0.3.1](final-history-check.md)
- [Review of assumptions about libraries and protocols](assumptions-review.md)
- [Review of risky changes](review-of-risky-changes.md)
- [Review of changed tests](test-changes-review.md)
- [Review of the last changes before 0.4.0](release-review.md)
- [Review of structure and style](style-review.md)
- [Code review of the changes since 7300bbd](round-code-review.md)
- [Leads that did not show again](unreproduced-leads.md)
- [Verdicts on the unexplained observations](unexplained-observations.md)
