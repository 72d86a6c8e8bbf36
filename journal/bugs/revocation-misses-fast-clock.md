# A certificate from a fast clock escaped its revocation

- **Found by** the author of certificate revocation (certificate-revocation.md).
- **Symptom.** `cert revoke` succeeded, and the node stayed connected.
- **Cause.** A revocation covers the certificates issued up to the revoking machine's time, and this one stated a later time.
- **Fix.** The leader asks the guards for the latest time of issue of a connected certificate of that name. If that is in the future, the revocation extends to it. Until cluster version 1, it sees only its own connections.
- **Cost.** A new certificate from a correct clock is valid only after that time, which the command prints. The command now waits for every guard's report or its timeout.
- **Test.** `TestRevocationCoversAConnectedCertificateFromAFastClock`.
- **Open:** an unconnected certificate escapes (`TestRevocationCoversAnUnconnectedCertificateFromAFastClock`, expected to fail).
  - **Built and undone** (`experiments/future-certificates-revoked.patch`): any revocation of a name also covers its certificates whose time of issue is still in the future. The marked test passes, but only because it connects at once.
    With a lead of 30 minutes, the certificate was refused after 0 and 29 minutes, and accepted after 31. A thief only has to wait, so the patch would hide the bug.
  - **No complete fix exists while `cert issue` is offline.** Take a revocation at T, and two certificates from another machine with the CA key: one issued just before T by a clock 30 minutes ahead, the other at T + 30 minutes by a correct clock.
    They differ only in random values, and neither has reached the cluster. Presented at T + 31 minutes, the first must be refused, and the second, which is the documented replacement, accepted.
    Extending every revocation by the largest lead, an hour, refuses both, and so leaves a revoked guard without a replacement for that hour.
  - A record of issued certificates in the authority's directory would cover only a revocation from that same directory, which usually has the same clock. It was not built.
