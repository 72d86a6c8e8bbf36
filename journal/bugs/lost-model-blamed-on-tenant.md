# A server that had lost its model gave tenants a 404

- **Found by** a model's review of the journal and the docs.
- **Symptom.** The server's 404 passed through as the tenant's mistake.
- **Cause.** Every 4xx but 401 did.
- **Fix.** A 404 on the endpoint that the probe used is `worker_error`. The other suspected case, a 4xx within a stream, already kept its status.
- **Test.** `TestLostModelIsNoTenantError`.
- **Cost.** None.
