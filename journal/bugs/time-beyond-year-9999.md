# A time in the year 10000 crashed gateways and broke `status` and `key list`

- **Found by** an independent tester (a model) of contracts and the catalog.
- **Symptom.** `GET /v1/usage?to=9999-12-31T23:59:59-05:00` ended any gateway. The same date as a contract's `ends_at` broke `status`, and made its tenant's `GET /v1/contracts` end gateways.
  As a key's `expires` it broke `key list` for good.
- **Cause.** In UTC that date is in the year 10000, which Go's JSON encoder refuses. The gateway panicked on an encoding error, and the admin API discarded it and answered 200 without a body.
- **Fix.** `protocol.ClampTime` limits a time to the years 0 to 9999 where it enters. Refusing it was the alternative, but databases write "never" that way. `Time.UTC` clamps too, so stored values are shown.
  An encoding error is now a 500 on both APIs, and a ticket's status has no field that can fail.
  The same search found that `request_timeout` could be so long that sums of durations overflow. A setting above 100 years now counts as that. A first version refused it, but the largest `request_id_retention` is in use for "forever".
- **Cost.** `error` is now after `usage` in a ticket's status object.
- **Test.** `TestBoundaryValuesInURLs`, `TestBoundaryValuesInAdminRequestBodies` and `TestBoundaryValuesInTheTenantsFile` send boundary values through the routes, and through every field, which they find by reflection.
  All three failed before. Also `TestLargestTermsServeRequests`, `TestValuesThatAnEarlierReleaseStoredAreUsable` and `TestResultThatCannotBeEncodedIsAnError`.
