# A public alias opened a private pool through an adapter

- **Found by** an independent tester (a model) of contracts and the catalog.
- **Symptom.** The pool had `tenants: [acme]`, its adapter `tenants: []`, and an alias of the adapter no list. Every tenant's requests ran on the pool.
- **Cause.** `apply` compared an alias only with its direct target.
- **Fix.** It also compares the pool behind an adapter. Gateways check that pool for each route too, so an alias that is already stored is closed.
  References are checked only when a model changes, so such an alias blocks no suspension.
- **Cost.** One lookup in a map for each route of an alias that leads to an adapter.
- **Test.** `TestAliasCannotOpenAPrivatePoolThroughAnAdapter`.
- **A regression,** found by an independent tester (a model) of the upgrade: such a stored alias made every `apply` fail that changed any model, even one that withdrew access.
  An unchanged model may now keep an error that it had before. The same test has that case.
