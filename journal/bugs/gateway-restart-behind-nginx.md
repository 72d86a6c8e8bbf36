# A rolling restart of gateways behind nginx failed in-floor requests

- **Found by** an independent tester (a model) of clients.
- **Symptom.** In six graceful restarts, 15 to 34 in-floor requests got `guard_unavailable`, and one got nginx's 502.
- **Cause.** A gateway listened before it had a catalog, and nginx has no readiness check. The 502 was not traced; closing the listener reset the connections in its accept queue, which would explain it.
- **Fix.** A gateway listens once it is ready, or after 1 s. It closes its listeners when their queues are empty, and counts those connections before it exits. Three runs of the tester's script then had no error.
- **Cost.** A port that is in use is reported up to 1 s later. A handshake that is under way at the close is still reset.
- **Test.** `TestStartingGatewayServesItsFirstConnection`, `TestCloseListenerResetsNoWaitingConnection`.
