# Review of changed tests

A fault test may be replaced only by one as strict, and someone who did not change it must check that. This review covers
the changed or deleted tests, checkers and scenarios from `18359af` to `8b6b832`. No existing scenario file changed.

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
