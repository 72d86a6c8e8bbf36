# The HAProxy file held the requests of a lost gateway machine for 11 minutes

- **Found by:** an independent tester (a model) who deployed the product as a provider would.
- **Symptom:** After a gateway's link went down, 5 of 9 requests got 504 after 660 s, although they had completed and were billed after 1.6 s.
- **Cause:** A lost machine resets no connection, and only `timeout server` ended one.
- **Fix:** TCP keepalives for connections that wait for a response, and `tcp-ut` for those whose request is unacknowledged. The client gets 502 after 15 s, and a retry with its key gets the result.
- **Rejected:** `on-marked-down shutdown-sessions`. A draining gateway fails `/readyz` on purpose, and a paused one for a moment; both would lose their running requests.
  The timeout also applies to a closed receive window, so it must exceed the 10 s for which a gateway can delay a body.
- **Cost:** A partition between HAProxy and a gateway that outlasts 15 s ends their open requests.
- **Test:** `TestHAProxyEndsOnlyTheRequestsOfALostGateway`.
