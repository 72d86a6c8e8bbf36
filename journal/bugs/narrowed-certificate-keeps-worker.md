# A worker kept serving a model that its new certificate forbade

- **Found by** an independent tester (a model) of contracts and the catalog.
- **Symptom.** After `cert revoke` and at once `cert issue --models sim`, a running worker of another model reconnected, stayed live and got prompts.
- **Cause.** A guard checked the limits only in heartbeats that register.
- **Fix.** It also looks up each renewed registration, once for each connection. While its catalog is stale, it drops the heartbeats that it cannot check.
- **Cost.** For a limited certificate, one pass over the workers for each new connection or registration.
- **Test.** `TestRegisteredWorkerLosesItsLeaseWithANarrowerCertificate`, `TestEveryRenewalMustBeWithinTheLimits`.
