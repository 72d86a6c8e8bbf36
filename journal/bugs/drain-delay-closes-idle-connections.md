# A gateway closed idle connections while its load balancer still used them

- **Found by:** an independent tester (a model) of clients and connectors.
- **Symptom:** With `--drain-delay 3s` and 400 in-floor requests/s, HAProxy answered 17 requests with 502 in 10 graceful restarts of a gateway, and nginx one.
- **Cause:** From SIGTERM on, the gateway closed each connection that had been idle for 0.5 s. A proxy took just those from its pool until its health check failed.
- **Fix:** During `--drain-delay` only responses close connections. Idle ones are closed afterwards.
- **Cost:** A gateway with idle connections can exit up to 0.5 s later.
- **Test:** `TestIdleConnectionIsServedDuringTheDrainDelay`.
