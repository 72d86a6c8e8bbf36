# The emulated workers of `decisions` reconnected without end

- **Found by:** a developer (a model), while measuring the cost of the fixes.
- **Symptom:** Each guard used one more core, for TLS handshakes.
- **Cause:** The benchmark decoded every frame as leases, and so failed on the unreleased list of guards. Real workers were not affected.
- **Fix:** It skips that frame.
- **Cost:** None.
- **Test:** `TestEmulatedWorkerKeepsItsConnectionAfterAGuardList`.
