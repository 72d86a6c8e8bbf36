# nginx keeps sending requests to a paused gateway (open)

- **Found by** an independent tester (a model) of clients.
- **Symptom.** 15 s after one of two gateways was paused, 10 of 20 new requests got no answer in 10 s.
- **Cause.** The kernel still accepts connections. Open-source nginx has no active health check, and its read timeout must exceed `request_timeout`.
- **Fix.** None. A shorter read timeout would cut long unary requests, and `least_conn` would only lower the share. The HAProxy configuration checks `/readyz` and passes.
- **Test.** `TestNginxAvoidsAPausedGateway`, expected to fail.
- **Cost.** None.
