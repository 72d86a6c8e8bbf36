# The preemption of adapters gave free output, starved tenants, and missed slow cancellations (partly open)

- **Found by** an independent tester (a model) of [that fix](best-effort-adapter-blocks-contract.md). The first two were its regressions.

| Symptom | Cause | Fix | After |
|---|---|---|---|
| A one-token request for a tenant's second adapter ended its 20 flex streams, and 5,034 delivered tokens were free | Any best-effort job yielded its adapter | A tenant's own jobs never do | 0 of 20 unbilled |
| On a server with room for 8 adapters and no statistics, no best-effort request completed | An unknown limit counted as 1 | It is no limit | 30 of 30 complete |
| With a cancel delay of 300 ms, a request with a deadline of 1 s took 5.08 s | The leader sets no `Preempt` above a quarter of the deadline. It reserves slots instead, but no adapter | A job with a `Deadline` preempts an adapter without `Preempt`, at once | 0.08 s |

- **Cost, and open.** A conforming request waits for its own tenant's best-effort adapter: 3.2 s in the first case. It also waits on a server that hides its limit, and for a cancellation that is slow or impossible.
  The first needs a bill for preempted streams, the second a declared limit, and the third a reserve of adapters in the leader.
- **Tests.** `TestJobPreemptsNoAdapterOfItsOwnTenant`, `TestAdapterLimitIsLearnedFromTheServer`, `TestJobWithADeadlinePreemptsAnAdapterDespiteASlowCancellation`.
  The first fix had replaced `TestBestEffortAdapterDelaysNoContractsAdapter` by a test without a latency. It is the original again, on a mock that now shows its limit.
  Expected to fail: `TestBestEffortAdapterDelaysNoContractOnAServerThatShowsNoLimit`, which has the original mock, and `TestAdapterThatIsNotPreemptedInTimeDelaysNoContract`.
