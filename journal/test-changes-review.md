# Review of changed tests

A fault test may be replaced only by one as strict, and someone who did not change it must check that. This review covers
the changed or deleted tests, checkers and scenarios from `18359af` to `8b6b832`, and its last section those up to `ead93e1`.
No existing scenario changed, apart from comments.

## Weakened without need, and restored

| Test | What was lost | Now |
|---|---|---|
| `TestRefusedWorkerKeyIsAWorkerFailure`, deleted | No test said that a server's 401 is hidden from the tenant | `TestRefusedWorkerKeyIsNoTenantError` |
| `TestLlamaServerGivesTheSameUnaryResponseThroughAStream` | The prompt and total token counts, and the 400 for an invalid request | Compared again |
| The worker's `TestRandomHistories` | Half of its 200 seeds got several sequences, and a looser rule for idle slots | The 200 seeds as they were, and 200 more with sequences |
| `TestLatencyWithoutQueueingShedsNothing`, replaced by one with a twelfth of the load | The product had regressed: under an idle leader the old workload shed 8% at 40 ms, 49% at 50 ms and 86% at 80 ms | The credit's horizon includes the distance, and the test is back, at four latencies |

## Weaker

| Test | Difference | Judgement |
|---|---|---|
| `TestBaselineFollowsASlowerCommitButNotAQueue`, deleted and then restored | It now pauses best-effort traffic while the commit slows to 80 ms. With the old, steady 2,000 requests/s, a fifth are still shed a minute later | A cost of the credit design: its baseline rises only while nothing waits. No promise covers it |
| The black-box rule that a cancellation after output is billed | It is waived if the gateway or worker was faulty | Accepted: a lost acknowledgement errs in the tenant's favour. The opposite rule became strict |
| The black-box 5 s bound after a gateway's death | It is waived for a ticket that a retry holds on another gateway | Accepted: that ticket has a gateway. The waiver followed a failure, as did the long model's slower tokens, which keep its durations and sizes |
| Conformance: `Retry-After` | A range in place of the server's value | Accepted: the gateway adds up to 400 ms of jitter |
| Conformance: the stopped stream has a `frequency_penalty` | A change of workload | Accepted: Ollama would end the stream first. The assertions are unchanged |

## Reversed by a changed requirement

| Test | Replacement |
|---|---|
| `TestFailingWorkerIsQuarantined`, `TestSaturatedSilenceWithdrawsCapacityButKeepsJobs` | Tenants' requests may not remove capacity: `TestFailedAndLongJobsSayNothingAboutAWorker`, `TestLongRequestIsNotAHang`. Real failures: `TestFailuresCountOnlyWithAFailedProbe`, with six statuses in place of one |
| `TestHealthTimeoutConfirmsHangOnlyAfterStallTimeout` | `TestUnansweredHealthCheckOnlyRequestsAProbe`; `TestHangFailsJobsUntilProbeSucceeds` has seven cases in place of four |
| `TestBusyShardAdmitsOnlyFloorsJustAfterAnElection`, `TestCongestedLeaderAdmitsOnlyFloorsAndTellsTheGateway`, `TestOneClientsBacklogDoesNotLowerTheLimit`, the `ShedFor` case after an election | Their mechanisms are gone: `TestCreditIsDividedAmongGatewaysAndWithdrawnByABacklog`, and the second tenant in `TestSocketBacklogShedsBestEffortAtOnce` |
| `TestHelperChangesNoOutput`, `TestTickDoesNotReadTheIndexOfAQueuedJob`, the task queue's tests | None needed: two-core stepping is gone |

## As strict, or stricter

| Change | Reason |
|---|---|
| Shedding tests use unkeyed requests | The counts are unchanged, and `floor_test.go` covers a keyed flood |
| `TestReplayFindsEachViolation` raises a floor | The ledger now voids a reservation above its floor, which would hide the violation under test. All nine messages are still required |
| `TestCancellationIsBilledOnlyAfterOutput` | `TestCancellationIsBilledOnlyAfterDeliveredContent` has six cases in place of four |
| `TestStreamResumesWithoutRepeatingBytes`, `TestReplayWithoutCachedOutput` | `TestTransferSurvivesStallsAndBrokenLinks`, `TestOutputIsExpiredOnlyWithProof` |
| `TestClientThatLeavesCancelsOnlyAsTheLastHolder` | It no longer expects `StateReleased` at once, but the final stop reason shows that the first hold ended |
| `waitUntilHealthy`, both `isHealthy` | They ignore only the new contract problems. `ClusterProblems` has every old problem, and more |
| The simulation's `withoutDurations` | It clears one new timestamp, which a closed ticket does not store |
| Dispatch tests expect `slow` for `hung` | The same workers must be out of service, under the same latency floor |
| The black-box P7 exemptions | They match only the new workload: the old assured requests need at most 48 ms, and leave only after a token |
| `requireContainsJSON` allows added fields in nested objects too | Every old field, value and array length must still match |
| Trace tests | An exact count in place of 100 ± 1 |
| The generator's bodies | The same bytes and the same prompt tokens as before, so the load is unchanged |
| The import test, `TestEvictedIDIsFoundUntilALookupCoversIt`, the generator's four tests | Moved: to `internal/trusted` with a list of allowed imports, to the ledger, and under `TestLoad` for both protocols |

## From `8b6b832` to `ead93e1`

The checkers, the black-box check and the existing tests in `test/faults` changed only in names and layout. A comparison of their tokens showed that.

| Test | Difference | Judgement |
|---|---|---|
| `TestDelayShowsStallsWithoutTrafficAndRecovers` | 7 s to recover, in place of 2 s | Restored for the mean delay. The published value now decays over 2 s by design, and has 6 s |
| `TestPausedLeaderDoesNotBecomeTheRelay` | It lost the check that the session reopens within 5 ms of the election | Restored. The new check of every batch stays |
| `FuzzScanEvents` | Parts of at most 7 bytes never reached the scanner's path for whole events | Restored: each input is scanned whole and split, and the events must be equal |
| `TestReturningGuardDoesNotRelayBeforeItsPeersReachIt` | The guard now loses its batches, and the test fails without that | Accepted: that is the case in its name. A route that returns an echo may now be used at once |
| `TestOnlyFewOfManyGuardsAnnounceElections` | Up to four guards announce, in place of two | Accepted: a new bound, checked with 23 guards in place of 3 |
| `TestManyShardsShareOneGuard`, `TestSilentRouteIsLeftWithin100Milliseconds`, `TestSilentRouteIsTestedWithFewGuards`, `TestGatewayReturnsToAFailingRelayLessAndLessOften`, the harness's incarnation | One rule replaces the three routing modes | Accepted: the limits of 100 ms and 5 ms are unchanged |
| `TestBusyShardReturnsOnlyFromAGuardThatLeadsAnother` | An idle shard no longer returns to its preferred guard | A changed requirement: `TestLeadershipMovesOnlyWithACause` has nine cases in place of three |
| `TestOnePauseCausesNoHandover` | Repeated pauses now cause a handover | A changed requirement. Its replacement uses the real meter, and single pauses of up to a minute |
| `TestLateSleepsLengthenTheIntervalUntilTheyEnd` | Deleted with its mechanism | `TestIntervalFollowsUtilization` |
| `TestInitCreatesAClusterThatStartsFromCopiedDirectories` | It starts a gateway | Accepted: a cluster without one is no longer healthy |
| `TestLlamaServerCancellationAndPause` | Its silent request is conforming | Accepted: only such a request still runs unary, which the test needs |
| `TestLlamaServerGivesTheSameUnaryResponseThroughAStream` | It ignores the values of `logprob` | Accepted: only the three new cases have any |
| `TestSlowCommitLeavesBestEffortItsGrantedCredit` | Replaced by three tests that allow no shedding | Stricter. `TestBaselineFollowsASlowerCommitButNotAQueue` has its steady load again, so its row under "Weaker" no longer applies |
| The silent worker's ping, `Retry-After`, revocations after a restore, late streams, HTTP/2 bodies | 95 ms for 550 ms, two values for three, tokens too, a late case, sizes up to 4 MiB | Stricter |

## After `ead93e1`

Read by a model that wrote neither change.

| Change | Verdict |
|---|---|
| `TestDirectoryOfAnotherClusterNeverJoins` also waits for the guards whose identity files it reads | As strict: no assertion or timeout changed |
| `bench` and the black-box check take no sample from a guard that omits the shortfall gauge | Weaker in one case: a guard that always omitted the gauge would go unnoticed by `bench`. `TestModelGaugesRequireACurrentCatalog` covers that case |

## From `e526c75` to `9287d4c`

Read by a model that wrote none of these changes.

| Test or rule | Difference | Judgement |
|---|---|---|
| `TestKeyedFloodHasBoundedLookupsAndLeavesRoom` | 8,192 lookups for 64, and the other tenant's may take 100 ms | Weaker, and it hid a bug: on a distant gateway that lookup timed out. Fixed; `TestKeyedFloodOnADistantGatewayMakesNoLookupTimeOut` restores the requirement |
| `TestLargeResultsOfOneTenantEvictOnlyItsOwn` | Its replacement protects no result with blocks | Restored |
| `TestLeadershipMovesOnlyWithACause` | A voter's rate is 45 for 90 | A changed requirement: the choice now counts each voter's shards. The old input is restored, and expects the voter that leads none |
| `isOnFailingGateway` | A reset or refused connection is excused from one clock tolerance before a fault | Accepted: the old rule compared two machines' clocks exactly. A test holds the boundary, and no HTTP answer is excused. It also applies before a fault that is no crash |
| A moved tenant in `bench` | Any shard's loss of majority excuses it | Accepted: no earlier scenario moves a tenant, and in `moves.yaml` all shards have the same three voters. It would excuse too much with different voters |
| The simulation's checker | Request IDs, window counts and bills span the shards | Stricter. It also fails a decision by a shard that is not the owner |
| The simulation's routing | A third of the seeds invert their routes each second, instead of being direct. Relays send every 2 ms | Accepted: a third are still direct, and 300 seeds also pass with the old choice of routings |
| The large simulation and `tenfold.yaml` | 12 shards for 8. The scenario has a longer ramp and peak, 12 connections and a leader's kill | Easier for each shard, so a pass says nothing about 8 shards. The rates and the limits are unchanged |
| The black-box workers | No `--cancel-delay` or `--health-interval` | Stricter: the defaults showed executions over the slots, and the product was fixed |
| The black-box P5 mutation | It copies executions from the middle of the run | As strict: still ten, and the same rule must fail. The first executions include the workers' probes, which have no key |
| The black-box workload | Moves, racing retries, and a third of the IDs are UUIDv7s | Stricter: a move exempts nothing. Two thirds of the IDs still collide across tenants |
| `TestOutputIsExpiredOnlyWithProof` | Its old crash case now expects no final answer | The old case was wrong: that worker may have saved the result. Nine cases for six |
| `TestRetryOfAnUnheldTicketPassesItsTenantsFlood` | A larger flood, and 100 ms for it | Accepted: the assertions are unchanged, and that retry passes no queue of lookups |
| `TestRunningRequestsKeepNoLargeBody` | A restart sets the memory limit | As strict: the same limit and bodies. `apply` now refuses that gateway |
| `TestApplyRefusesContractsThatCannotBeHonoured` | A refusal for a warning | Stricter |
| `TestHeavyQueueReceivesARequestAfterAKeepaliveProbe` | A probe after 1 s, for 15 s | As strict: the probe still precedes the request |
| The HAProxy stub | It reads the body before it waits for a disconnect | As strict: `net/http` needs that over HTTP/1.1 |
| The lifecycle harness, `FuzzParseCPUTimes`, the steering tests | Relays on the leader's request; deleted with its parser; moved | As strict |

## From `9287d4c` to `58dd5c4`

Read by a model that wrote none of these changes. The last five rows are from shortly before `9287d4c`.

| Test | Difference | Judgement |
|---|---|---|
| `TestCancellationIsBilledOnlyAfterDeliveredContent` | Two more cases | Stricter: it fails if a repeated Ack counts twice. It does not cover the gateway's choice of `Recipient` |
| `TestARequestIDThatIsReusedAfterItsRetentionKeepsItsNewTicket` | New | Stricter: it fails without the pruning. Its sleep of 1 s avoids the unfixed case, a retention that is raised before the shard logs the expiry |
| `TestLlamaServerGivesTheSameUnaryResponseThroughAStream` | Two more cases | Stricter, but only unary: a tenant's own stream still lost the echo. Fixed, with `TestLlamaCppResponsesEqualTheServersOwn` |
| The three tests of billing after a reset, a half-close and a delayed `RST_STREAM` | New | Stricter: each fails with the fixes disabled |
| The HAProxy stub | It reads the body first, and accepts HTTP/1.1 | As strict: the disconnect test fails without `option abortonclose` |
| `TestHAProxyReusesGatewayConnectionsForManyNewClients` | New | Stricter: it fails with `http-reuse safe` |
| HAProxy in `bench` | Half of the cores, up to 8 threads, for 4 | Easier from 10 cores on, and harder below 8. The limits are unchanged, but the passes of `flood.yaml` say nothing about 4 threads: that run ended before its check |
| The black-box load | Moves, UUIDv7s, and late retries of IDs without a state | Stricter, from reading: no rule is relaxed, and both new rules have a mutation. A failed move is excused by any guard's fault, even with a majority. By default no tenant now stays on one shard |

## The wait after a restore across a move

`TestRestoreWithTheSourceFromBeforeAMove` failed once with a refused connection. An independent reviewer found the old test wrong: gateways restart for a new epoch, and the second one could answer
`GET /v1/models` before that. The new test awaits a completion on every gateway, with the same timeouts and assertions, and is as strict.

`TestReleasedDataOpens` failed once in the same way: one shard started a later epoch, and the restarting gateway answered 503. Another reviewer found the old wait wrong and the new one as strict.
It polls 20 times; comparing epochs would be deterministic.

## From `b0f72e4b` to `20261421`: six questions

Read by a model that wrote none of these changes. It then made the corrections itself.

| Test or rule | Difference | Judgement |
|---|---|---|
| `assertNoTicketIsOpen` | `OpenTickets` and `LostData` for `Final` | As strict. The query has no end and reads through the guards, so the former `Final` was exactly those two conditions. Such a range is now never final |
| `TestOnlyASmallFleetIsDialedInAdvance`, renamed | A fleet above the limit is no longer expected to have no link | A changed requirement, but weaker: its successor's cell had 100 workers under a limit of 150, so no test held either limit within a cell. Restored by `TestPredialsOfOneCellStayWithinBothLimits` |
| `TestStreamsAddUpToTheUnaryResponse`, new | It compared the whole JSON only if the item counts matched, so a surplus or missing item disabled that check | Weaker than its name. The generator now says whether text follows a call. Without that the JSON must be equal, and in every case it must be equal once the text items are joined. The product passed |
| `TestLlamaCppCallsToolsInBothAPIs` | Its three requests lost the single-call option, and only the unary Responses one got it back | Weaker. Restored for the stream and for Messages, and all three now require exactly one call |
| The checker's balance | It applies the shortfall rule of cluster version 1 to any history | Equal outside a shortfall. After one, it allows the balance that version 0 never gains, so it would miss that excess. No test reaches that: the only checked load at version 0, in `test/upgrade`, has no token floor and no `max_concurrency`. Unchanged: the rule is the promise of this release, and a history has no cluster version |
| P4: "or an aborted response" | A third ending of a stream | Not narrower. The tenant API of 0.4.0 had the same case, and its client gets a transport error. The brief's "never ends quietly" is now in the text |
| "It marks no other pause" | 0.4.0 promised the mark in an item on HTTP/2 and on bodies above the receive buffer | Narrower: it dropped the large bodies, which no release had marked. [Fixed](bugs/large-body-in-a-pause-was-not-marked.md), and the sentence is gone. A pause that leaves no window in doubt stays unmarked, as in the code and the changelog of 0.4.0 |
