# A new API key got 401 after a guard's pause

- **Found by** an independent tester (a model) of the core.
- **Symptom.** For about 0.35 s after a follower's pause or partition, healthy gateways answered a new key with a final 401.
- **Cause.** `key create` returned 100 ms after the commit, the usual delay of a change. A gateway takes a catalog of up to 1 s as proof that a key is unknown.
- **Fix.** Both use one constant. When the command returns, every catalog without the key is stale, so a gateway either has the key or answers `guard_unavailable`.
- **Cost.** Each call takes 1 s instead of 0.1 s.
- **Test.** `TestNewKeyIsNotInvalidAfterAFollowersPause`.
