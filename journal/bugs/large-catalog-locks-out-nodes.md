# Above 64 MiB of catalog, no gateway and no empty guard could start

- **Found by** an independent tester (a model) of contracts and the catalog.
- **Symptom.** After 230,000 keys with long labels were imported, a restarted gateway answered 503 for good, and a guard with an empty disk never rejoined.
- **Cause.** A snapshot is one frame, which the transport limited to 64 MiB, and nothing limited the catalog.
- **Fix.** A command that adds keys, tenants or models past 60 MiB is refused. Admin tokens are exempt, so that a recovery works.
  For a catalog that is already larger, a guard's snapshot may have 1 GiB and does not count in the backlog, and a joining guard waits 30 s for it instead of 1 s. That needs no new frame, so it works during a rolling upgrade.
  `key list` reads pages, since one response for a million keys exceeded its timeout.
- **Cost.** A command that adds one of those passes over all keys and tenants.
  On 3 busy cores, one run each: with 250,000 long labels that 0.4.0 had stored, a new gateway served after 2 s beside old guards, and an empty guard rejoined in 7 s.
  At the limit of 1.3 million keys, a gateway served after 9 s, an empty guard rejoined in 14 s, and `key list` took 11 s of its default `--timeout` of 15.
- **Test.** `TestCatalogRefusesToOutgrowItsLimit`, `TestOnlyAGuardsCatalogSnapshotMayExceedTheLimits`, `TestKeysAreListedInPagesThroughEveryGuard`.
- **Not built.** No command removes a revoked key, so rotation uses up the limit. A higher limit was rejected on paper: a guard encodes the snapshot on the loop that serves its gateways.
