# A server that ignored `cache_salt` was accepted (partly open)

- **Found by** a model's review of the journal and the docs.
- **Symptom.** SGLang before April 2026 shared its prefix cache among tenants, unnoticed without `--enable-cache-report`.
- **Cause.** The only probe compared `cached_tokens`, which neither SGLang nor vLLM reports by default. Its prompt was also shorter than a page of 64 tokens.
- **Fix.** On SGLang the worker sends a long prompt with a salt, and then without one to `/generate`, which always reports cached tokens. On vLLM each endpoint must refuse a malformed salt, which shows that it knows the field.
- **Corrected after a review** (by a model). Behind a proxy that blocks one of these probes, the worker never offered capacity, even with `--allow-shared-cache`. That flag now skips them, and the error names it.
- **Open.** Any other server, or a proxy that hides those pages, is accepted. Refusing them would refuse every compatible server and router, whose operators would then set `--allow-shared-cache` and lose the other checks.
  With several data-parallel ranks under load, the second prompt can reach a rank that lacks the first. An external cache, such as LMCache, is not probed.
- **Attempt.** `experiments/refuse-unvalidated-salt.patch` refuses every other server that accepts a malformed salt. The expected failure then passes, but `TestServerThatAcceptsCacheSaltNeedsNoFlag` fails: it has the same mock, because a server without any prefix cache answers the same.
  Of four tests that run real workers beside such a safe server, one failed with the refusal, two did not finish in 44 s, and one passed. After an upgrade such a fleet would offer no capacity until each worker had the flag.
  A server that validates the field and then ignores it would still pass. Not kept. Timing two salts was not built.
- **Test.** `TestSGLangThatIgnoresTheSaltIsRefusedWithoutACacheReport`, `TestVLLMThatDoesNotKnowTheSaltIsRefused`, both on mocks. Expected to fail: `TestUnknownServerThatIgnoresCacheSaltIsRefused`.
- **Cost.** Three or four more requests at each start.
