# `apply` checked only the period with the highest floors

- **Found by** an independent tester (a model) of contracts and the catalog.
- **Symptom.** A larger contract next month turned off the checks of `max_concurrency`, bursts and `survive: zone` for today. It also lowered today's default `max_concurrency`, and counted in a tenant's `limits`.
- **Cause.** Those checks saw one plan, of the highest floors. The default and the limits summed all contracts, simultaneous or not.
- **Fix.** Sums of floors, for capacity, zones, shards and limits, are compared in one sweep over the starts and ends. Bursts and concurrency are not sums: a range of periods passes if all its contracts fit together, and is otherwise halved.
  The default `max_concurrency` is that of the contract's tightest period.
  The check of capacity had been quadratic: 20,000 different starts took 14 s in a test, during which no lease was renewed.
- **Cost.** If the halving would visit over 2 million contracts, bursts and concurrency are checked only in the remaining periods with the highest sums of floors, bursts and concurrencies.
  A first version refused there. An independent tester (a model) showed that 10,000 standing contracts and 150 consecutive bookings then blocked every change (`TestManyPeriodsNearTheLimitsBlockNoChange`).
  With 50,000 contracts of one model, the checks of a change took 31 ms instead of 62, and 260 ms if all start and end in different seconds (`BenchmarkChecksAtTheContractLimit`, 3 busy cores).
  A full `status` names stored contracts that would now be refused, which adds 10 ms and 80 ms there.
- **Test.** `TestScheduleIsAcceptedExactlyIfEachPeriodIs`, `TestLargerContractOfAnotherPeriodDisablesNoCheck`, `TestZoneSurvivalIsCheckedInEveryPeriod`, `TestDefaultConcurrencyIsThatOfTheTightestPeriod`, `TestTenantLimitsCountOnlySimultaneousFloors`.
