# A guard without a majority cannot know of a revocation

- **Found by:** a comparison (by a model) of the docs with the brief.
- **Symptom:** A guard that is cut off lets an admin token that was revoked since read its status and audit log, although a revocation should take 1 s.
- **Cause:** It checks the token against its own, stale catalog.
- **Fix:** It serves the audit log only with a current catalog, for which it waits up to 3 s.
- **Cost:** Without a control majority, `audit verify --cluster` reports the guards as unreachable. `--data-dir` still reads their disks.
- **The status** needs an [operator certificate](../admin-checks.md) without a majority.
- **Test:** `TestIsolatedGuardRefusesItsLogToARevokedToken`; `TestIsolatedGuardRefusesItsStatusToARevokedToken`.
- **Open:** a revoked token with an operator certificate still reads the stale status (`TestIsolatedGuardRefusesARevokedTokenWithAnOperatorCertificate`, expected to fail).
  - **No fix keeps `status` in an outage.** Take tokens A and B, and a guard that is cut off before one of them is revoked. Its disk and its messages are the same whichever it was, so it answers A the same in both cases: it serves a revoked token, or refuses a valid one.
    A token that expires in the outage is the second choice, after a delay. Revoking the operator certificate instead does not reach that guard either.
  - **Built and undone** (`experiments/no-stale-status.patch`): the second choice. `status` then got no answer in 60 s without a majority, so `TestStatusWithoutAMajorityNeedsAnOperatorCertificateOfTheCluster` and the setup of the marked test failed.
