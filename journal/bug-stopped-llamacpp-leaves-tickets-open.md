# Unary tickets stayed open for minutes after SIGTERM of llama.cpp

- **Found by:** an independent tester (a model) of clients and connectors.
- **Symptom:** Three assured unary chats were still open 40 s after the signal, in 4 of 4 runs. Release 1f7e783, which ran them as streams, failed them within 11 s.
- **Cause:** The server closes its listener and stops generating, but keeps their connections. Only an open probe could show a hang, and a probe to a closed port fails at once.
- **Fix:** When llama.cpp refuses the connections of two health checks, its requests fail, unbilled. They then ended after 0.3 s. A first fix waited for `--hang-timeout`, and a second tester (a model) showed that a new server on the same port then hid the stop. Other servers may finish their requests after closing the listener, so they keep them.
- **Cost:** A firewall that rejects only new connections to llama.cpp also fails its running requests.
- **Test:** `TestStoppedLlamaServerFailsItsUnaryRequests`.
- **Immediate replacement:** A third tester (a model) started the new server 20 ms after the signal. No two checks were refused, and 3 of 3 tickets were open after 20 s.
  The worker now reads `media_marker` from `/props`, which each process chooses at random. 2 s after it changes, the unary requests from before the change fail, unbilled.
  If an earlier marker returns, a proxy has several servers, and the check ends.
- **Its cost:** One more request in each health interval. A long request that reaches the new server before the check does can fail too. A server with a fixed marker is not covered.
- **Its tests:** `TestImmediatelyReplacedLlamaServerFailsItsUnaryRequests`, `TestOnlyRequestsOfAReplacedProcessAreFailed`.
- **Its regression:** A fourth tester (a model) showed that HAProxy's failback failed an assured request on the healthy backup: a new marker does not prove that the old process has stopped.
  The check now has a connection of its own, and acts only if that was dropped without notice just before the change (`TestProxySwitchBetweenLiveServersFailsNoRequest`).
- **Open:** An HTTP proxy keeps that connection whether the old server has stopped or not, so the worker cannot tell, and waits. Expected to fail: `TestLlamaServerThatStopsBehindAProxyFailsItsUnaryRequests`.
