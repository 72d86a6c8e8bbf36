# Commands sent their admin token to a revoked guard

- **Found by** the author of certificate revocation (../certificate-revocation.md).
- **Symptom.** After `cert revoke --name guard-3`, `status` still sent that guard the token.
- **Cause.** A command checked only the CA and the role, and has no list of revocations.
- **Fix.** Before a connection writes, `pki.GuardVerifier` asks the other guards of `cluster.json` and `--admin-urls`, without a token, whether the peer's certificate is revoked. The result lasts a second, so a running dashboard follows.
  The peer is accepted once it and the guards that know of no revocation are a majority, so a revoked guard cannot exclude the others by accusing them. Short of that, one report refuses it. With no report it is accepted, which keeps `status` in an outage.
- **Options.** A list beside `cluster.json` protects only the machine that revoked. Fetching the whole list needs fewer requests, but publishes the names.
- **Cost.** A handshake with every listed guard, and the wait for a majority's answers; up to 1 s if that many are silent. Anyone who reaches the admin port can ask whether a given name is revoked.
- **Test.** `TestCommandsRefuseARevokedGuard`, `TestGuardVerifierWeighsTheOtherGuardsAnswers`, `TestGuardVerifierEndsAnOpenConnection`.
- **Open.** A command or starting node that reaches only the revoked guard trusts it (`TestCommandsRefuseARevokedGuardWithoutAnotherGuard`, expected to fail), as it does if that guard and those that missed the revocation are a majority.
  It receives the same bytes as from a valid guard in an outage of the others, so refusing one refuses both.
- **Two regressions,** found by an independent tester (a model) of the change. Behind a forwarded port, `usage` failed 12 of 12 times, because its queries waited 5 s and its probes 2; the queries now wait 1 s (`TestSilentGuardLeavesAProbeTimeForItsRequest`).
  With one dead address in `cluster.json`, a revoked guard's report excluded the good ones; a report no longer counts if a third guard calls its author revoked (`TestGuardVerifierIgnoresTheReportOfARevokedGuard`).
- **A regression of that,** found by an independent tester (a model) of the operator's tools. Two revoked guards of five vouched for each other and called the three others revoked, so `usage` sent both the token.
  A report is now ignored only if the reporters are also outnumbered (`TestGuardVerifierRefusesTwoRevokedGuardsThatReportTheOthers`). In a tie, a command refuses both sides.
