# Unary tickets stayed open for minutes after SIGTERM of llama.cpp

- **Found by:** an independent tester (a model) of clients and connectors.
- **Symptom:** Three assured unary chats were still open 40 s after the signal, in 4 of 4 runs. Release 1f7e783, which ran them as streams, failed them within 11 s.
- **Cause:** The server closes its listener and stops generating, but keeps their connections. Only an open probe could show a hang, and a probe to a closed port fails at once.
- **Fix:** When llama.cpp refuses the connections of two health checks, its requests fail, unbilled. They then ended after 0.3 s. A first fix waited for `--hang-timeout`, and a second tester (a model) showed that a new server on the same port then hid the stop. Other servers may finish their requests after closing the listener, so they keep them.
- **Cost:** A firewall that rejects only new connections to llama.cpp also fails its running requests.
- **Test:** `TestStoppedLlamaServerFailsItsUnaryRequests`.
- **Immediate replacement:** A third tester (a model) started the new server 20 ms after the signal. No two checks were refused, and 3 of 3 tickets were open after 20 s.
- **First attempt:** The worker read `media_marker` from `/props`, which each process chooses at random, and failed the earlier unary requests 2 s after it changed.
  A fourth tester (a model) showed that HAProxy's failback then failed an assured request on the healthy backup: a new marker does not prove that the old process has stopped.
- **Second attempt:** The check got a connection of its own, and acted only if that was dropped without notice just before the change.
  A fifth tester (a model) showed that [a reload of nginx does the same](proxy-reload-fails-healthy-request.md). The check was removed.
- **Open:** A stopped server and one that still generates are both silent on a unary request's connection, and new connections reach only the new server. The worker cannot tell, and waits up to `request_timeout`.
  Expected to fail: `TestImmediatelyReplacedLlamaServerFailsItsUnaryRequests`, `TestLlamaServerThatStopsBehindAProxyFailsItsUnaryRequests`.
