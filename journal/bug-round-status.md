# The state of every bug that was known in 0.4.0

Of 177 rows, 92 are fixed, 43 partly fixed and 42 open. The IDs are those of the list with which the work on 0.4.1 began: a tester's area and number, or K for a bug known before.
Bugs that were found since are only in [bugs/](bugs) and the [known issues](../README.md#known-issues).

A model that wrote none of the fixes compiled this from the journal. A script checked that each test exists, that no test of a fix is marked as an expected failure, and that each test of an open bug is.
The testers' scripts were not run again for it. An open bug's test names its row in the known issues, or in the limits of model servers and proxies.

An *attempt* was built and measured, for this release or an earlier one. A *proof* shows that two cases have the same inputs, or that two promises conflict. An argument from cost, or a design on paper, is **neither**.
A fix of another part of the bug does not count as an attempt at the rest.

| ID | State | Test of the fix | What is open | For that | Journal |
|---|---|---|---|---|---|
| core 1 | Fixed | `TestKeylessResultIsCreditedUnlessItsGatewayIsDeliveringIt` | | | [1](bugs/keyless-result-billed-after-an-error.md) |
| core 2 | Fixed | `TestAbandonedReadDoesNotCancelACredit` | | | [1](bugs/status-poll-cancels-a-credit.md) |
| core 3 | Fixed | `TestDeferredJobStartsOnlyIfItsClientGotTheTicket` | | | [1](bugs/departed-async-client-is-billed.md) |
| core 4 | Fixed | `TestOverdueTicketTakesTheOutcomeThatWaitedInAnOutage` | | | [1](bugs/outage-turns-outcomes-into-timeouts.md) |
| core 5 | Fixed | `TestFailedReadIsReportedUntilItIsLogged` | | | [1](bugs/unlogged-result-unavailable.md) |
| core 6, operations 6 | Fixed | `TestResultExpiresInACellWithoutAGateway` | | | [1](bugs/expired-results-are-credited.md) |
| core 7 | Partly | `TestRequestThatNoWorkerServesIsRefusedBeforeAdmission` | `TestRequestThatOnlyAWorkerFindsInvalidUsesNoFloor` | Attempt, proof | [1](bugs/translated-invalid-request-uses-floor.md) [2](bugs/worker-refusal-uses-the-floor.md) |
| core 9, contracts 17 | Fixed | `TestOnlyAFirstDecisionOnANewRequestStatesTheRemainingFloor` | | | [1](bugs/repeated-decision-states-no-floor.md) |
| core 10 | Partly | `TestWorkerWhoseLinkDropsLargePacketsStopsCounting` | `TestWorkerWhosePortDropsLargePacketsStopsCounting` | Attempt | [1](bugs/link-that-drops-large-packets.md) |
| operations 2 | Fixed | `TestPrunedBillsSurviveAShardsRemovalARestoreAndALostFile` | | | [1](bugs/pruned-bills-lost-with-their-replica.md) |
| operations 3 | Fixed | `TestReplicaAcknowledgesNothingWhileItsWatermarkFails` | | | [1](bugs/guard-votes-without-a-watermark.md) |
| operations 4 | Fixed | `TestRecordsStayWhileAGuardThatTakesThemIsDown` | | | [1](bugs/repeated-shard-remove-leaves-two-voters.md) |
| operations 5 | Fixed | `TestContractCountsBetweenItsOwnTimesThroughAnOutage` | | | [1](bugs/contract-boundary-in-an-outage-misdated.md) |
| operations 8 | Fixed | `TestRangeThatClusterTimeHasNotReachedIsNotFinal` | | | [1](bugs/final-had-two-rules.md) |
| operations 9 | Fixed | `TestPeriodThatARestoreLostIsNotFinal` | | | [1](bugs/final-had-two-rules.md) |
| workers 1, operations 1 | Fixed | `TestAnotherURLOfTheSameStoreLosesNoResult` | | | [1](bugs/second-url-of-a-store-deletes-results.md) |
| workers 2 | Fixed | `TestTokensOutsideTheTextAreBilled` | | | [1](bugs/logprobs-stream-is-free.md) |
| workers 3 | Fixed | `TestNewLeaderAsksWhetherTheSlotsOfAnUnawaitedTicketAreFree` | | | [1](bugs/failover-counts-storing-jobs.md) |
| workers 4 | Fixed | `TestWaitingReadSeesTheProgressOfItsStore` | | | [1](bugs/slow-store-link-times-out-transfers.md) |
| workers 5, limits 6 | Fixed | `TestConformingWriteWaitsForNoOtherPriority` | | | [1](bugs/best-effort-writes-delay-contracts.md) |
| workers 6 | Fixed | `TestWorkerThatCannotStoreIsWithdrawnWhileOthersCanReplaceIt` | | | [1](bugs/worker-that-cannot-store-keeps-tickets.md) |
| workers 7 | Fixed | `TestUploadReportsProgressAsTheServerReads` | | | [1](bugs/slow-store-link-times-out-transfers.md) |
| workers 8 | Fixed | `TestRevertedChangeOfTheStoreCompletesAJobThatIsStoredThere` | | | [1](bugs/reverted-store-leaves-tickets-running.md) |
| workers 9, operations 7 | Fixed | `TestMistypedStoreDelaysNoResultAndBlocksNoFinalAnswer` | | | [1](bugs/mistyped-store-blocks-final-answers.md) |
| workers 10, outside 10 | Fixed | `TestRemovalNeedsOnlyThePermissionToDelete` | | | [1](bugs/s3-removal-needs-permission-to-get.md) |
| workers 11 | Fixed | `TestIgnoredFieldIsRefusedByName` | | | [1](bugs/servers-ignore-fields.md) |
| contracts 1 | Fixed | `TestBoundaryValuesInURLs` | | | [1](bugs/time-beyond-year-9999.md) |
| contracts 2 | Partly | `TestOnlyAGuardsCatalogSnapshotMayExceedTheLimits` | The new limit: `TestRevokedKeysLeaveRoomForANewKey` | **Neither** | [1](bugs/large-catalog-locks-out-nodes.md) |
| contracts 3 | Fixed | `TestBoundaryValuesInTheTenantsFile` | | | [1](bugs/time-beyond-year-9999.md) |
| contracts 4 | Fixed | `TestBoundaryValuesInAdminRequestBodies` | | | [1](bugs/time-beyond-year-9999.md) |
| contracts 5 | Fixed | `TestEndsThatPassInAnOutageNeedNoPlanEach` | | | [1](bugs/missed-contract-ends-exhaust-memory.md) |
| contracts 7 | Fixed | `TestAliasCannotOpenAPrivatePoolThroughAnAdapter` | | | [1](bugs/alias-opens-private-pool.md) |
| contracts 8 | Fixed | `TestRegisteredWorkerLosesItsLeaseWithANarrowerCertificate` | | | [1](bugs/narrowed-certificate-keeps-worker.md) |
| contracts 9 | Partly | `TestLargerContractOfAnotherPeriodDisablesNoCheck` | `TestEveryPeriodOfALongScheduleIsChecked` | Attempt | [1](bugs/apply-checks-only-the-peak.md) |
| contracts 10 | Fixed | `TestZoneSurvivalIsCheckedInEveryPeriod` | | | [1](bugs/apply-checks-only-the-peak.md) |
| contracts 11 | Fixed | `TestLaterContractNeedsAccessToItsPool` | | | [1](bugs/later-contract-without-access.md) |
| contracts 12 | Fixed | `TestChangesTakeEffectWhileContractsStartAndEndEverySecond` | | | [1](bugs/staggered-ends-block-apply.md) |
| contracts 13 | Fixed | `TestPruneRevokesAnyNumberOfKeysAcrossElections` | | | [1](bugs/change-too-large-to-split.md) |
| contracts 14, core 8 | Partly | `TestAttemptWithoutAModelOnlyRepeatsATicket` | `TestStreamIsReplayedAfterItsSizeLimitWasLowered` | Attempt | [1](bugs/refusal-hides-a-billed-stream.md) [2](bugs/lowered-size-limit-refuses-a-replay.md) |
| contracts 15 | Fixed | `TestDefaultConcurrencyIsThatOfTheTightestPeriod` | | | [1](bugs/apply-checks-only-the-peak.md) |
| contracts 16 | Fixed | `TestChangeHasOnlyTheFutureContractsThatDiffer` | | | [1](bugs/change-too-large-to-split.md) |
| contracts 18 | Fixed | `TestApplyShowsAccessForARecreatedTenant` | | | [1](bugs/apply-hides-granted-access.md) |
| contracts 19 | Fixed | `TestKeyHashesAreReadAsSpreadsheetsAndDatabasesSaveThem` | | | [1](bugs/key-import-refuses-saved-csv.md) |
| limits 1 | Fixed | `TestTLSGatewayRecoversFromItsStartAndFromAnElection` | | | [1](bugs/tls-handshake-collapse.md) |
| limits 2 | Partly | `TestBusyGatewayReadsADisconnectBeforeItAnswers` | `TestClientWhoseResetWaitsBehindOverFourMebibytesIsNotConfirmed` | Attempt | [1](bugs/busy-gateway-bills-departed-clients.md) [2](bugs/reset-behind-a-full-window-is-billed.md) |
| limits 3, contracts 6 | Fixed | `TestListsAllocateNothingForOtherTenants` | | | [1](bugs/lists-cost-the-whole-catalog.md) |
| limits 4 | Fixed | `TestOwnFlexBodiesKeepNoInFloorBodyWaiting` | | | [1](bugs/flex-bodies-use-in-floor-allowance.md) |
| limits 5 | Fixed | `TestWaitForATurnCountsTowardsTheRequestsTime` | | | [1](bugs/flex-bodies-use-in-floor-allowance.md) |
| limits 7 | Fixed | `TestUnfetchedResultsOfAllTenantsStayWithinTheBound` | | | [1](bugs/unfetched-results-of-many-tenants-exceed-bound.md) |
| limits 8 | Partly | `TestInFloorBodiesOfAllTenantsStayWithinHalfOfTheMemory` | `TestInFloorBodiesOfManyContractsAreAllAdmitted` | Proof, as for K64 | [1](bugs/gateway-memory-has-no-total.md) |
| limits 9 | Fixed | `TestParallelTurnsFollowTheCoresThatTheProcessGets` | | | [1](bugs/many-threads-remove-priority.md) |
| limits 10 | Partly | `TestWaitingHandshakesYieldToOpenConnectionsAndEndWithTheirClients` | `TestOtherClientOfAContractsAddressSpendsNoneOfItsHandshakes` | **Neither** | [1](bugs/tls-handshake-collapse.md) [2](bugs/small-contract-takes-handshake-turns.md) |
| limits 11 | Partly | `TestContractThatNeedsMoreThanAllConnectionsLeavesSomeForOthers` | `TestInFloorRequestsBeyondTheConnectionLimitAreAdmitted` | Proof | [1](bugs/long-contract-fills-connections.md) [2](bugs/guard-leads-more-than-it-can-decide.md) |
| limits 12 | Fixed | `TestLargeFleetIsDialedAtABoundedRateAndStaysConnected` | | | [1](bugs/first-load-waits-for-worker-dials.md) |
| limits 13 | Fixed | `TestOnlyLargeBestEffortBodiesWaitForATurnAndACancellationEndsTheWait` | | | [1](bugs/large-best-effort-bodies-delay-contracts.md) |
| limits 14 | Partly | `TestConcurrentUsageQueriesEachGetTheirOwnTenant` | `TestUsageQueriesOfDifferentRangesEndInTime` | **Neither** | [1](bugs/usage-ranges-time-out.md) |
| apis 1, outside 7 | Fixed | `TestIgnoredFieldIsReplacedByAnEquivalent` | | | [1](bugs/servers-ignore-fields.md) |
| apis 2, outside 9 | Fixed | `TestIgnoredFieldIsRefusedByName` | | | [1](bugs/servers-ignore-fields.md) |
| apis 3, provider 6 | Fixed | `TestResponsesAndMessages` | | | [1](bugs/tool-runner-is-refused.md) |
| apis 4 | Fixed | `TestCutToolCallsEndWithTheTokenLimit` | | | [1](bugs/cut-tool-call-looks-whole.md) |
| apis 5 | Fixed | `TestIgnoredFieldIsReplacedByAnEquivalent` | | | [1](bugs/servers-ignore-fields.md) |
| apis 6 | Fixed | `TestOutputThatViolatesToolChoiceIsAnError` | | | [1](bugs/cut-tool-call-looks-whole.md) |
| apis 7 | Fixed | `TestUnaryMessageAfterAPrefillEqualsItsStream` | | | [1](bugs/prefill-in-unary-output.md) |
| apis 8 | Fixed | `TestUnaryMessageAfterAPrefillEqualsItsStream` | | | [1](bugs/prefill-in-unary-output.md) |
| apis 9 | Fixed | `TestStreamsAddUpToTheUnaryResponse` | | | [1](bugs/stream-differs-from-unary-response.md) |
| outside 1 | Partly | `TestBestEffortAdapterDelaysNoContractsAdapter` | `TestAdapterThatIsNotPreemptedInTimeDelaysNoContract`, `TestBestEffortAdapterDelaysNoContractOnAServerThatShowsNoLimit`; `TestConformingAdapterAvoidsAServerFullOfOtherContractsAdapters` | Attempts; **neither** | [1](bugs/best-effort-adapter-blocks-contract.md) [2](bugs/adapter-preemption-went-too-far.md) |
| outside 2 | Open | | `TestStoppedStreamIsNotChargedForItsCachedPrompt` | Attempt | [1](bugs/cancelled-stream-loses-cached-tokens.md) |
| outside 3 | Fixed | `TestSGLangsEmbeddingsNeedADisabledRadixCache` | | | [1](bugs/sglang-embeddings-share-cache.md) |
| outside 4 | Fixed | `TestSGLangsAbortOnNaNIsAFailure` | | | [1](bugs/sglang-nan-abort-is-billed.md) |
| outside 5 | Fixed | `TestCutToolCallsEndWithTheTokenLimit` | | | [1](bugs/cut-tool-call-looks-whole.md) |
| outside 6 | Fixed | `TestOnlyTheFirstMessageHasTheSystemRole` | | | [1](bugs/later-system-message-is-refused.md) |
| outside 8 | Fixed | `TestThinkingSetsTheSwitchOfEveryTemplate` | | | [1](bugs/servers-ignore-fields.md) |
| outside 11 | Fixed | `TestEmbeddingOfAnAdapterMayNameTheBaseModel` | | | [1](bugs/embedding-adapter-is-not-found.md) |
| outside 12 | Fixed | `TestOpenRequestsWithoutATokenLimitCountTowardTokensPerMinute` | | | [1](bugs/token-limit-ignores-open-output.md) |
| outside 13 | Fixed | `TestStreamsAddUpToTheUnaryResponse` | | | [1](bugs/stream-differs-from-unary-response.md) |
| outside 14 | Fixed | `TestStreamsAddUpToTheUnaryResponse` | | | [1](bugs/stream-differs-from-unary-response.md) |
| outside 15 | Fixed | `TestStreamsAddUpToTheUnaryResponse` | | | [1](bugs/stream-differs-from-unary-response.md) |
| provider 1 | Fixed | `TestWindowIsIncompleteWhileNoGatewayIsReady` | | | [1](bugs/sla-complete-while-no-gateway-is-ready.md) |
| provider 2 | Fixed | `TestHAProxyEndsOnlyTheRequestsOfALostGateway` | | | [1](bugs/haproxy-holds-requests-of-a-lost-machine.md) |
| provider 3 | Fixed | `TestLeaderThatCommitsNothingIsAProblemAndBlamesNoGateway` | | | [1](bugs/full-disks-raise-no-outage-alert.md) |
| provider 4 | Fixed | `deploy/agreement_test.go` | | | [1](bugs/shipped-files-disagree.md) |
| provider 5 | Fixed | `TestGatewayIsNotRetiredBeforeItsLastCounts` | | | [1](bugs/retire-accepts-a-contradicted-time.md) |
| provider 7 | Fixed | `deploy/agreement_test.go` | | | [1](bugs/shipped-files-disagree.md) |
| provider 8 | Fixed | `TestImportCanBeRepeatedAfterItsTenantIsDeleted` | | | [1](bugs/repeated-import-fails-for-recreated-tenant.md) |
| provider 9 | Fixed | `TestWithdrawnWorkerIsNotShownAsLost` | | | [1](bugs/drained-worker-shown-as-lost.md) |
| provider 10 | Fixed | `TestApplyShowsTheByteRateThatGatewaysReserve` | | | [1](bugs/apply-shows-unlimited-byte-rate.md) |
| provider 11 | Fixed | `deploy/agreement_test.go`; the rest is text | | | [1](bugs/shipped-files-disagree.md) |
| dashboard 1 | Fixed | `TestDashboardHistoryEqualsTheReport` | | | [1](bugs/dashboard-history-misdates-incidents.md) |
| dashboard 2 | Fixed | `TestDashboardHistoryEqualsTheReport` | | | [1](bugs/dashboard-history-misdates-incidents.md) |
| dashboard 3 | Fixed | `TestCountsOfAnOutageOfTheLogKeepTheirWindows` | | | [1](bugs/dashboard-refusal-spike.md) |
| dashboard 4 | Fixed | `TestDashboardHistoryEqualsTheReport` | | | [1](bugs/dashboard-history-misdates-incidents.md) |
| dashboard 5 | Fixed | `TestDashboardHistoryEqualsTheReport` | | | [1](bugs/dashboard-history-misdates-incidents.md) |
| dashboard 6 | Fixed | `TestDashboardHistoryEqualsTheReport` | | | [1](bugs/dashboard-without-a-majority.md) |
| dashboard 7 | Fixed | `TestDashboardInChromium` | | | [1](bugs/dashboard-durations-and-search.md) |
| scheduler 1 | Partly | `TestContractBeyondItsSlotShareLeavesSlotsForBestEffortRequests` | `TestContractBeyondItsSlotShareLeavesBestEffortSlotsWithASlowCommit` | Attempt | [1](bugs/oversized-contract-starves-best-effort.md) |
| scheduler 2 | Fixed | `TestSmallContractsMeetTheirDeadlinesInAFloodWithASlowCommit` | | | [1](bugs/small-contracts-late-in-a-full-model.md) |
| peak 1 | Partly | `TestStartedHandshakeDoesNotWaitBehindNewConnections` | `TestPeakKeepsEveryPromise` | Attempt | [1](tls-peak.md) [2](tls-on-separate-machines.md) |
| ci 1 | Fixed | `TestBestEffortQueueShrinksWhileNoJobEnds` | | | [1](bugs/stalled-pool-admits-for-a-second.md) |
| K1 | Partly | `TestRollbackOfTheLastWriteBeforeACrashIsDetected`, `TestRollbackOfTheLastWriteBeforeAPowerLossIsDetected` | `TestRollbackOfAWholeMachineLosesNoCommittedEntry` | Proof | [1](bugs/guard-votes-without-a-watermark.md) |
| K2 | Open | | `TestWriteIsCompleteOnlyOnceTheClientHasAcknowledgedIt` | Attempt, proof | [1](bugs/unacknowledged-response-counts-as-fetched.md) |
| K3 | Fixed | `TestWorkerWithoutADataDirectoryKeepsItsResultsThroughACrashAndWaitsAtAStop` | | | [1](bugs/results-billed-without-a-store.md) |
| K4 | Open | | `TestStreamThatItsTenantPreemptsIsBilled`; `TestStreamThatEndsWithAnUnlistedErrorAboutItsOutputIsBilled`, `TestStreamWhoseOwnSequencesFillAUnifiedCacheIsBilled` | Attempt, proof; proof | [1](no-free-output.md) |
| K5 | Partly | `TestResultBeyondAnAccountsRoomCanBeCredited` | The new 429: `TestRoomForUnfetchedResultsIsIndependentOfOtherTenants` | Attempt | [1](bugs/credit-depends-on-other-tenants.md) |
| K6 | Open | | `TestStreamThatOllamaAbortsIsNotBilled`; a slow server at `request_timeout`, in the same row | Proof; attempt | [1](no-free-output.md) |
| K7 | Partly | `TestNoContentIsReportedForAClientThatHadLeft` | `TestResultThatADeadGatewayHasWrittenStaysBilled` | Attempt, proof | [1](bugs/cancellation-bill-of-silent-gateway.md) |
| K8 | Partly | `TestReplacedSGLangCompletesNoRequestBeforeTheNextHealthCheck`, `TestCancelledStreamOfAReplacedSGLangIsNotBilled` | `TestCompletionOfAReplacedSGLangWithASlowListIsNotBilled`; `TestOtherWeightsUnderTheSameNameAreNotBilled` | Attempt, proof; proof | [1](bugs/another-model-is-billed.md) [2](bugs/model-list-check-is-slow-or-stale.md) |
| K9 | Partly | `TestLimitsContinueAcrossAMove` | `TestDebtOfAnIdleTenantOutlastsTheHandoverOfItsMove` | Attempt | [1](bugs/move-resets-limits.md) |
| K10 | Open | | `TestClusterTimeReturnsOnceAWrongStepOfTheClocksIsReverted` | Attempt, proof | [1](bugs/wrong-clock-step-dates-bills-late.md) |
| K11 | Partly | `TestWaitForAWriteCountsTowardTheDeadline` | `TestRefusalOfAGatewayThatNeverReachedAGuardIsMarked`, `TestResponseThatIsDelayedAfterItsWriteIsLate` | Proofs | [1](bugs/unknown-gateway-refusals-unmarked.md) [2](bugs/report-omits-the-wait-for-a-write.md) |
| K12 | Fixed | `TestZoneVerdictClaimsNothingOfGatewaysAndTheResultStore`: it says "unknown" | | | [1](bugs/zone-verdict-covers-unchecked-nodes.md) |
| K13 | Partly | `TestLlamaServerWithAUnifiedCacheIsRefused` | `TestLongPromptFailsNoOtherRequestInAUnifiedCache` | Attempt | [1](bugs/unified-cache-fails-other-requests.md) |
| K14 | Fixed | `TestLlamaServerGetsOneChoiceFirstOfATextCompletionWithMedia`, for the last known input. Others may exist | | | [1](bugs/long-prompt-with-choices-aborts-llamacpp.md) |
| K15 | Partly | `TestSGLangThatIgnoresTheSaltIsRefusedWithoutACacheReport` | `TestUnknownServerThatIgnoresCacheSaltIsRefused` | Attempt, which also refuses safe servers | [1](bugs/ignored-cache-salt-is-accepted.md) |
| K16 | Partly | `TestOllamaMayStallForLongerOnlyAfterAnEarlierStall` | `TestPromptBeyondTheLoadTimeoutKeepsOllamaLive`, `TestPromptOfAnotherWorkerOnTheSameOllamaIsNoHang` | Attempt, proof | [1](bugs/long-prompt-withdraws-ollama.md) [2](bugs/shared-ollama-prompt-withdraws-worker.md) |
| K17 | Partly | `TestRevocationCoversAConnectedCertificateFromAFastClock`, `TestCommandsRefuseARevokedGuard` | `TestRevocationCoversAnUnconnectedCertificateFromAFastClock`, `TestIsolatedGuardRefusesARevokedTokenWithAnOperatorCertificate`; `TestCommandsRefuseARevokedGuardWithoutAnotherGuard` | Attempts, proofs; proof | [1](bugs/revocation-misses-fast-clock.md) [2](bugs/isolated-guard-accepts-revoked-token.md) [3](bugs/commands-trust-revoked-guard.md) |
| K18 | Partly | `TestGatewayRepeatsEveryRevocationThatARestoreHasLost` | `TestOldCopyDeclaredMovedRevivesNoKey` | Attempt, proof | [1](bugs/restore-drops-revocation-report.md) |
| K19 | Open | | `TestPeakKeepsEveryPromise` | Attempt | [1](congestion-collapse.md) [2](tls-peak.md) |
| K20 | Open | | `TestPeakKeepsEveryPromise` | Attempt | [1](packet-limited-collapse.md) |
| K21 | Open | | `TestLateAnswersCauseFewHeartbeats`, `TestBusyGuardsRecoverFromAPauseOfTheControlGroup` | Attempt | [1](bugs/late-answers-multiply-heartbeats.md) |
| K22 | Partly | `TestApplyRefusesFloorsBeyondAGuardThatLeadsSeveralShards` | The estimate's variance; the disk and steal. They share the row of `TestInFloorRequestsBeyondTheConnectionLimitAreAdmitted`, which does not show them | Attempt; **neither** | [1](bugs/guard-leads-more-than-it-can-decide.md) [2](decision-capacity.md) |
| K23 | Open | | `TestUnaryRequestWithoutALimitFailsOnAFullHungServer`, `TestImmediatelyReplacedLlamaServerFailsItsUnaryRequests` | Attempts | [1](lost-requests.md) [2](bugs/stopped-llamacpp-leaves-tickets-open.md) |
| K24 | Partly | `TestProxiedOllamaCancelsNoRequest` | `TestOllamaBehindAProxyLosesNoSlot`; `TestServerThatClosesAndContinuesKeepsItsSlot` | Attempt; proof | [1](bugs/ollama-loses-slot-behind-proxy.md) [2](bugs/server-continues-after-close.md) |
| K25 | Open | | `TestPeakKeepsEveryPromise` | Attempt | [1](congestion-collapse.md) [2](tls-peak.md) |
| K26 | Open | | `TestFloodThroughHAProxyMissesNoFloor`, `TestFloodOnSaturatedCoresDelaysNoContract` | Attempts | [1](balancer.md) [2](bugs/flood-on-saturated-cores.md) |
| K27 | Open | | `TestSixHundredFortyGatewaysKeepEveryPromise` | Attempt | [1](relays.md) [2](separate-machines.md) |
| K28 | Open | | `TestMovedTenantOutlivesItsFormerShard` | Attempt | [1](bugs/moved-tenant-needs-former-majority.md) |
| K29 | Partly | `TestInFloorTicketFailsOnlyOnceEachWorkerIsFull` | `TestAsyncInFloorRequestRunsBesideItsTenantsUnfetchedResults`; `TestJobOfAFullWorkerWaitsForAnotherUntilItsDeadline` | Proof; attempt | [1](bugs/unfetched-results-refuse-in-floor-requests.md) [2](bugs/busy-worker-returns-a-ticket-to-a-full-one.md) |
| K30 | Open | | `TestGatewayThatCannotReceiveUsesNoFloor` | Proof | [1](floors-at-the-gateway.md) |
| K31 | Open | | `TestWorkerFindsTheOnlyGuardWithARouteToControlWithinALease` | Attempt, a wider search; a proof only for the present handshake | [1](worker-search.md) |
| K32 | Open | | `TestPeakKeepsEveryPromise`, `TestStarvedGatewayDelaysNoContract` | Attempts | [1](where-the-time-goes.md) [2](bugs/starved-gateway.md) |
| K33 | Partly | `TestConformingRequestsThatBecomeLongAreNotPreempted` | `TestConformingRequestWiderThanAllBurstSlotsIsNotPreempted` | Attempt, proof | [1](bugs/conforming-requests-preempted.md) [2](bugs/wide-requests-delay-contracts.md) |
| K34 | Open | | `TestUnaryRequestsBesideLongContextsMeetTheirDeadlines`, `TestWaitForCreditsLeavesACoveredPromptItsDeadline` | Attempts | [1](bugs/long-contexts-delay-unary-requests.md) [2](bugs/credit-wait-makes-a-long-prompt-late.md) |
| K35 | Partly | `TestBestEffortJobsAddNoPartsToAConformingBatch` | `TestConformingBatchGetsItsWidthWithinAThirdOfItsDeadline` | **Neither** | [1](bugs/flood-narrows-conforming-batch.md) [2](bugs/batch-waits-two-cancel-delays.md) |
| K36 | Open | | `TestLongConformingPromptLeavesAStreamItsTokenRate` | Attempt | [1](bugs/long-prompt-slows-young-streams.md) |
| K37 | Partly | `TestSimultaneousBurstsMeetTheirDeadlines`, `TestTurnToLongRequestsWithASlowCommitDelaysNoContract`; both tests were changed | `TestSimultaneousBurstsOnARealClusterMeetTheirDeadlines`, `TestTurnToLongRequestsDelaysNoContractInAnyRun` | Attempts | [1](bugs/bursts-counted-by-their-starts.md) [2](bugs/second-wave-of-a-burst-ends-late.md) [3](bugs/conforming-requests-preempted.md) |
| K38 | Open | | `TestReserveServesAWholeShareOfSeveralSequences`, `TestFirstWideJobIsOnTimeWithSeveralShards` | Attempts | [1](bugs/reserve-is-one-count.md) [2](bugs/wide-requests-starve-beside-lent-load.md) |
| K39 | Open | | `TestPromptOverMaxRequestTokensIsNeverAssured` | Proof, for gateways without tokenizers | [1](bugs/uncounted-prompt-text.md) |
| K40 | Open | | `TestSlowdownOfWorkersDelaysNoRequest`; `TestFullAcceptQueueDelaysNoOtherRequest` | Attempt; proof | [1](scheduler-ablation.md) [2](bugs/open-floors-and-deadlines.md) |
| K41 | Open | | `TestLongConformingPromptDelaysNoOtherContract`, `TestStartingWorkerDoesNotDelayASharedServer`, `TestCachedPromptDoesNotHoldAClosedSlot`; `TestSilentStreamOfLlamaCppStopsWithinTheCancelDelay` | Attempts, the first only as a script; **neither** | [1](bugs/long-prompt-delays-other-contracts.md) [2](bugs/starting-worker-delays-shared-server.md) [3](bugs/over-limit-jobs-leave-share-early.md) [4](bugs/silent-stream-slow-to-preempt.md) |
| K42 | Partly | `TestRequestAfterAHealedPartitionIsOnTime` | `TestPartialPartitionDelaysNoRequestOfAnotherCell` | Attempt | [1](bugs/healed-link-waits-for-tcp.md) [2](bugs/partial-partition-hides-another-cell.md) |
| K43 | Partly | `TestScrapeAllocatesLittleForEachContract` | `TestStatusOfFiftyThousandContractsDelaysNoRequest` | Attempt | [1](bugs/scrape-of-many-contracts.md) |
| K44 | Open | | `TestNginxAvoidsAPausedGateway` | Attempt | [1](bugs/nginx-paused-gateway.md) |
| K45 | Open | | `TestBulkCreationOfTenantsSucceedsJustAfterARestore` | Attempt, proof | [1](bugs/bulk-creation-after-restore.md) |
| K46 | Open | | `TestNonPreemptiveSlotsAreLentToJobsThatAreAboutToEnd`. The rest is throughput, which is no promise and has no row | Attempts | [1](peak-runs.md) [2](prompt-budgets.md) |
| K47 | Open | | Speed targets, which are no promises and have no row | Attempts; **neither** for the memory of `audit replay` | [1](roofline.md) [2](rollups.md) [3](catalog-increments.md) |
| K48 | Partly | Text: the changelog names Linux 5.15, and the given promises exempt suspended tenants | `TestSecondTurnOfTheAISDKIsServedWithItsDefaults` | Proof, for a service without stored state | [1](bugs/tool-runner-is-refused.md) |
| K49 | Open | | Silent tickets were clients that had stopped asking. The billed cancellation is unexplained, and has no row | Attempt to reproduce | [1](unexplained-observations.md) |
| K50 | Open | | Unexplained. Another cause was found: `TestClientWhoseResetWaitsBehindOverFourMebibytesIsNotConfirmed` | Attempt to reproduce | [1](unexplained-observations.md) |
| K51 | Open | | Unexplained. A starved gateway does answer late: `TestStarvedGatewayDelaysNoContract` | Attempt to reproduce | [1](unexplained-observations.md) |
| K52 | Fixed | `TestOutputOfAStreamDoesNotProveThatAWorkerReceives` | | | [1](bugs/stream-output-hides-a-cut-off-worker.md) |
| K53 | Fixed | `TestWaitForAWriteCountsTowardTheDeadline` | | | [1](bugs/report-omits-the-wait-for-a-write.md) |
| K54 | Open | | Unexplained. The same symptom: `TestReturningZoneMissesNoFloorOnSaturatedCores` | Attempt | [1](bugs/returning-zone-on-saturated-cores.md) |
| K55 | Open | | Unexplained. The seed now passes; its kind is `TestRepeatedGuardFaultsCauseNoFalseShortfall`. The other three have no row of their own | Attempt; **neither**, not run again | [1](unexplained-observations.md) |
| K56 | Partly | As core 10. The other two are explained, and break no promise | As core 10 | As core 10 | [1](unexplained-observations.md) |
| K57 | Partly | `TestLlamaCppReloadIsNoHang`, with four times its timeouts | `TestFloodMissesNoFloorOnASlowShardWithSteal` | Attempt | [1](bugs/checkers-missed-preemptions-and-late-decisions.md) [2](bugs/flood-on-a-starved-shard.md) |
| K58 | Fixed | `TestShardWithoutTimeRefusesNoInFloorRequestAsOverloaded` | | | [1](bugs/checkers-missed-preemptions-and-late-decisions.md) |
| K59 | Open | | The tests are unchanged. What they omit: `TestStarvedGatewayDelaysNoContract`, `TestBusyGuardsRecoverFromAPauseOfTheControlGroup`; `TestNewLeaderWithASlowDiskShedsNothing` | Attempts; **neither** | [1](bugs/checkers-missed-preemptions-and-late-decisions.md) |
| K60 | Partly | `TestJoinCopiesEachBlockInACallThatCanBePreempted` | Intermittent tests are still skipped, and there are more. P8 needs `-long` | **Neither** | [1](bugs/checkers-missed-preemptions-and-late-decisions.md) |
| K61 | Partly | `TestOneOutlierExcusesUnstartedRequestsForOnlyASecond`, `TestEachBrokenHistoryFailsItsPromise` | The excuse for a refused connection just after a restart | Proof: the clocks cannot order them | [1](bugs/checkers-missed-preemptions-and-late-decisions.md) |
| K62 | Partly | `TestLookupShowsACreditOnlyFromItsTime`, `TestEachBrokenHistoryFailsItsPromise` | CI still allows 3 s | **Neither** | [1](bugs/checkers-excuse-wrong-credits.md) [2](bugs/checkers-missed-preemptions-and-late-decisions.md) |
| K63 | Open | | A gap in testing. Real vLLM, SGLang and Kubernetes have still never run | **Neither** | [1](release-check.md) |
| K64 | Open | | `TestInFloorBodiesAboveTheByteRateAreAdmitted` | Proof | [1](bugs/open-admission-edges.md) |
| K65 | Partly | `TestReplaysCostNoFloorOfRequestsThatAreEvidentlyNew` | `TestReplaysBeyondTheCreditCostNoFloor` | Proof | [1](bugs/replays-starve-new-requests.md) |
| K66 | Open | | `TestSaturatedGatewayDoesNotShedTheRetryOfAnAdmittedKey` | Proof | [1](bugs/saturated-gateway-sheds-retry.md) |
| K67 | Partly | `TestOnlyWorkerIsNotToldToStayAfterItsGuardHasLostTheLeader` | `TestRepeatedGuardFaultsCauseNoFalseShortfall` | Attempt, proof | [1](bugs/guard-faults-expire-healthy-workers.md) |
| K68 | Open | | `TestRefusalsUnderAMaxConcurrencyAreMissedFloors` | Attempt, proof | [1](bugs/missed-floors-under-max-concurrency.md) |
| K69 | Partly | `TestLargeBodyThatWaitedForAPausedGatewayCountsInTheWindowOfItsHead` | `TestHTTP2RequestsOfASlowSenderKeepTheirArrivalsThroughAPause` | Proof | [1](bugs/paused-large-body-counts-late.md) [2](bugs/open-admission-edges.md) |
| K70 | Open | | `TestRandomKeyIsNotTakenForAULIDByDefault` | Attempt, proof | [1](bugs/ambiguous-ulid.md) |
| K71 | Partly | `TestOnlyAnOutageRestartsTheRetentionOfANewLeader` | `TestExpiredResultStaysExpiredWhenItsDrainedWorkerReturns` | Attempt | [1](bugs/expired-results-are-credited.md) [2](bugs/limits-that-were-bugs.md) [3](bugs/removed-worker-keeps-a-delivered-result-unavailable.md) |
| K72 | Open | | `TestImportedFileOfAnotherClusterServesNoResult` | Attempt, proof | [1](bugs/imported-file-of-another-cluster.md) |
| K73 | Partly | `TestKubernetesGivesAGuardOnlyItsOwnKey` | `TestStoredResultIsEncrypted`, `TestMetricsNameNoTenantWithoutCredentials` | **Neither** | [1](bugs/guards-share-one-secret.md) |
| K74 | Open | | `TestBulkTransferOutlastsAChangeOfTheLeader` | Attempt | [1](bugs/transfer-restarts-at-each-election.md) |
| K75 | Fixed | `TestGatewayThatStartsSlowlyRefusesNoRequest` | | | [1](bugs/slow-start-opens-the-port.md) |
| K76 | Open | | `TestLeaderFaultsAtThePeakDelayNoRequest`; cold filters, in the same row | Attempt; **neither** | [1](stalling-leader.md) [2](eviction-spikes.md) |
| K77 | Open | | `TestGatewaysCrashLeavesAnAttainmentForTheMonth` | **Neither** | [1](gateway-registry.md) [2](bugs/open-bugs-without-a-row.md) |
| K78 | Open | | `TestRequestsBeyondTheSlotShareDoNotTimeOutBesideIdleSlots`; `TestRemovedShardWithoutHistoryStopsItsGroup` | Attempt, proof; attempt | [1](bugs/assured-timeouts-beside-idle-slots.md) [2](shard-removal.md) |
| K79 | Fixed | `TestWaitForAProcessorIsNoPartOfTheSchemaTimeout` | | | [1](bugs/busy-worker-fails-valid-output.md) |
