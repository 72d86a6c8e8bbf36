# A renewed certificate lost its host names

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** After the documented `cert issue` for a guard, curl and browsers refused its admin address.
- **Cause.** `init` put the guard's hosts in its certificate, but `cert issue` used only `--hosts`.
- **Fix.** Without `--hosts`, the hosts of the certificate that is renewed are kept. If there is none to read, the command says so.
- **Test.** `TestRenewedCertificateKeepsItsHosts`.
- **Cost.** None.
