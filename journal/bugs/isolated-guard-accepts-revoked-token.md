# A guard without a majority cannot know of a revocation

- **Found by:** a comparison (by a model) of the docs with the brief.
- **Symptom:** A guard that is cut off lets an admin token that was revoked since read its status and audit log, although a revocation should take 1 s.
- **Cause:** It checks the token against its own, stale catalog.
- **Fix:** It serves the audit log only with a current catalog, for which it waits up to 3 s.
- **Cost:** Without a control majority, `audit verify --cluster` reports the guards as unreachable. `--data-dir` still reads their disks.
- **The status** needs an [operator certificate](../admin-checks.md) without a majority.
- **Test:** `TestIsolatedGuardRefusesItsLogToARevokedToken`; `TestIsolatedGuardRefusesItsStatusToARevokedToken`.
