# Started TLS handshakes waited behind new connections, and behind best-effort requests

- **Found by:** a developer (a model), in samples of the busiest gateway's connections at the peak.
- **Symptom:** After a step in load, a gateway gained 90 connections a second while 5,000 a second began to wait. Their requests took up to 20 s.
- **Cause:** A started handshake's next message, and its first request, shared a first-in, first-out queue with the ClientHellos of all newer connections. The headroom controller did not count a handshake's wait.
- **Fix:** `Socket.StartHandshake`, and `Machine.SetHandshakeDelay`. [tls-peak.md](../tls-peak.md#the-gateway) has the figures and the cost.
- **Tests:** `TestStartedHandshakeDoesNotWaitBehindNewConnections`, which fails without the socket's priority; `TestWaitingHandshakesHaveNoGoroutineAndEachEnds`; `TestWaitingHandshakesShedBestEffortRequestsUntilTheyEnd`.
