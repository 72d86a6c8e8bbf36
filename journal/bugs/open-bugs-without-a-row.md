# Open bugs that had no row in the known issues

- **Found by** independent testers and reviews (models). Several had been described only as limits, and three had lost their tests.
- **Fix.** None. Each was reproduced again, and has an expected-failure test.

| Test | What it showed | What a fix needs |
|---|---|---|
| `TestWorkerWhoseLinkDropsLargePacketsStopsCounting` | The worker's capacity still counted 3 s after a 3 KB request was lost, by a socket filter | [Fixed for a worker's whole link](link-that-drops-large-packets.md) |
| `TestRequestAfterAHealedPartitionIsOnTime` | 841 ms after a partition of 3.2 s; on time after 0.7 and 1.5 s. One run | [Fixed](healed-link-waits-for-tcp.md) |
| `TestBestEffortAdapterDelaysNoContractsAdapter` | A request with a deadline of 1 s waited 3 s, on a mock with vLLM's rule for `--max-loras 1` | [Fixed](best-effort-adapter-blocks-contract.md) |
| `TestPartialPartitionDelaysNoRequestOfAnotherCell` | 355 ms at most, against 65 without the partition | Connections to other cells' replicas [before they are needed](partial-partition-hides-another-cell.md) |
| `TestSmallContractsMeetTheirDeadlinesInAFloodWithASlowCommit` | See below | |
| `TestContractBeyondItsSlotShareLeavesSlotsForBestEffortRequests` | No best-effort request completed beside floors of 78% whose requests need 100 instead of 80 ms | The sixteenth that is kept from borrowers is not kept from a contract's concurrency and bursts. Taking it would delay those |
| `TestRequestsBeyondTheSlotShareDoNotTimeOutBesideIdleSlots` | 418 of 1,805 timed out while 23% of the slot time was used | Preemptible conforming requests, which [were removed](../protected-bursts.md) |
| `TestStatusOfFiftyThousandContractsDelaysNoRequest` | 17 late at 830 requests/s with five statuses and scrapes of all guards, on 3 cores of a busy machine; none before them. At 500/s without scrapes, none | Paged metrics and status |
| `TestApplyRefusesFloorsBeyondAGuardThatLeadsSeveralShards` | Floors of twice a single-threaded guard's estimate were accepted | An estimate for each guard, over the shards that it may lead |
| `TestWorkerFindsTheOnlyGuardWithARouteToControlWithinALease` | 13 of 40 guards were tried in 2 s | A wider search, which [caused handshake storms](../worker-search.md) |
| `TestReplaysBeyondTheCreditCostNoFloor` | No new request was admitted behind 3,000 replays a second | Sending new UUIDv7 keys first |
| `TestGatewayThatStartsSlowlyRefusesNoRequest` | The first response was 503, with a catalog that took 3 s | Keeping the port closed only while a guard with a majority is sending the catalog |
| `TestRefusalsUnderAMaxConcurrencyAreMissedFloors` | 3 of 3 were `floor_unknown` | A replay of the open tickets at each refusal's time, which gateways do not report |
| `TestGatewaysCrashLeavesAnAttainmentForTheMonth` | Both attainments were `unknown` after two incomplete windows | A new figure, such as a lower bound |
| `TestRemovedShardWithoutHistoryStopsItsGroup` | It keeps its replicas | [Another place for its history](../shard-removal.md) |

[open-admission-edges.md](open-admission-edges.md) and [unknown-gateway-refusals-unmarked.md](unknown-gateway-refusals-unmarked.md) have the three restored tests.

## Small contracts in a flood

This was reported only for capacity within a few percent of the floors, which P7 does not cover. It also shows within P7's headroom, if commits are slow.
Simulated, 256 slots, with half of the floors in about 80 small contracts:

| Floors, of the capacity | Commit | Late conforming requests of the small contracts |
|---|---|---|
| 78% | 3 and 10 ms | 0 |
| 78% | 25 ms | 29 of 4,440 (floors of 15), 52 of 4,463 (16), 3 of 4,130 (250 floors of 5) |
| 90 to 97% | 3 ms | 0 |
| 90% | 25 ms | 7,209 of 10,452 |

**Tried.** A contract's allowance for jobs in transit is rounded down, so a small one has none. Rounding it up, or deriving it from the unrounded concurrency, raised the share on time from 98.8% to 99.5%, with one seed.
That is still below P7, and lets every small contract exceed its concurrency, so it was not kept.
