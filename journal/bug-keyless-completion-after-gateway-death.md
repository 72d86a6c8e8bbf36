# A keyless request that completed just after its gateway's death was billed

- **Found by** an independent tester (a model) of the core.
- **Symptom.** A gateway was killed while 10 keyless requests had 0.6 s left. All were billed, although no client had an ID with which to fetch them.
- **Cause.** `StopOrphan` follows the expiry of the gateway's session. The worker applied it only to a running job, and answered with the completion otherwise.
- **Fix.** The worker remembers the only connection of a keyless completion. It answers `gateway_lost` if that is closed or silent for 1.25 s, and the completion once the gateway
  is heard. It keeps the output, since the gateway's own report may commit first. Failing the job at its end was not built, because a reset connection would then fail it too.
- **Test.** `TestCompletedOrphanIsBilledOnlyIfItsClientCanGetIt`.
- **Cost.** A keyless request that completes while its gateway is paused for over 2.5 s now fails, as a running one already did.
  A completion that the gateway, or the worker for it, has reported before the loss is noticed is still billed, which the promise allows for a crash.
