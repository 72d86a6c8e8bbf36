# nginx keeps sending requests to a paused gateway (open)

- **Found by** an independent tester (a model) of clients.
- **Symptom.** 15 s after one of two gateways was paused, 10 of 20 new requests got no answer in 10 s.
- **Cause.** The kernel still accepts connections. Open-source nginx has no active health check, and its read timeout must exceed `request_timeout`.
- **Fix.** None. A shorter read timeout would cut long unary requests, and `least_conn` would only lower the share. The HAProxy configuration checks `/readyz` and passes.
- **Test.** `TestNginxAvoidsAPausedGateway`, expected to fail.
- **Cost.** None.

## Attempts

[experiments/nginx-probes](../../experiments/nginx-probes/compare.py) sends 20 requests a second through nginx 1.22 to a stub and a paused listener. Clients wait 1 s. The counts start 3 s after the pause, and were equal in two runs.

| Configuration | Lost, of 600 | Why it is not shipped |
|---|---|---|
| Shipped | 300 | |
| `least_conn` | 29 | Each client's timeout makes room for another request. It would also send most requests to a cut-off gateway, which refuses at once |
| A `mirror` of each request probes every gateway, with a timeout of 1 s | 2 | It adds at least one request for each gateway to every request, also in a flood |
| An outside process sends that probe twice a second | 26 | It needs another service |

None reaches zero, as HAProxy does. nginx probes no disabled server, and after `fail_timeout` tries it with whichever request comes next. A longer `fail_timeout` would keep a restarted gateway unused for as long.
