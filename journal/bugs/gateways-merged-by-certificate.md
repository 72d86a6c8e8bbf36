# Gateways with one certificate counted as one

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** With the credentials of `init`, `status` listed one live gateway for three, one of them dead. `apply` accepted a contract that the smallest could not hold.
- **Cause.** Guards kept one record for each certificate name. The tests used `dev`, which issues a certificate for each gateway.
- **Fix.** A ping carries the gateway's `--name`, and guards keep one record for each connection. Live gateways with one name but different memory are all checked.
- **Test.** `TestGatewaysWithOneCertificateAreToldApart`.
- **Cost.** The node protocol changed.
