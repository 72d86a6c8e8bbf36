# A certificate from a fast clock escaped its revocation

- **Found by** the author of certificate revocation (certificate-revocation.md).
- **Symptom.** `cert revoke` succeeded, and the node stayed connected.
- **Cause.** A revocation covers the certificates issued up to the revoking machine's time, and this one stated a later time.
- **Fix.** The leader asks the guards for the latest time of issue of a connected certificate of that name. If that is in the future, the revocation extends to it. Until cluster version 1, it sees only its own connections.
- **Cost.** A new certificate from a correct clock is valid only after that time, which the command prints. The command now waits for every guard's report or its timeout.
- **Test.** `TestRevocationCoversAConnectedCertificateFromAFastClock`.
- **Open,** each with a test that is expected to fail. These options were reasoned, not built.
  - An unconnected certificate escapes, since the cluster has never seen it (`TestRevocationCoversAnUnconnectedCertificateFromAFastClock`). Adding the largest lead, an hour, to every revocation would make each replacement wait that long.
  - Commands trust a revoked guard (`TestCommandsRefuseARevokedGuard`). A list beside `cluster.json` would protect only the machine that revoked it. Asking another guard first needs a route without a token, and fails in the outage in which `status` is needed.
  - An isolated guard cannot know of a later revocation of a token (`TestIsolatedGuardRefusesARevokedTokenWithAnOperatorCertificate`). The only remedy is to give no status without a majority (admin-checks.md).
