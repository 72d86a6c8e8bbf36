# A resumed stream was still keyless

- **Found by:** an independent tester (a model) of the core, on real processes.
- **Symptom:** A client resumed a keyless stream with its `X-Request-Id` as the key. When that gateway reached `--drain-timeout`, the client was told to retry, and then got a final 502 `gateway_lost`, unbilled.
- **Cause:** `resolveStopReason` read only whether the job's first `Dispatch` had a key.
- **Fix:** It shares `dependsOnItsGateway` with the withholding of completions, which also counts a duplicate with a key. The retry completed in 2 of 2 runs on real processes.
- **Cost:** Like any request with a key, such a stream completes and is billed if its gateway dies and its client never returns.
- **Test:** `TestOrphanContinuesAfterAKeyedDuplicate`.
