# Reports left out a request's wait for its TLS handshake

- **Found by:** the developer of the handshakes' turns (a model).
- **Symptom:** A gateway was paused for 1 s while a contract dialed for each request. Its clients saw 36 late requests, and `report` 2. A busy gateway gives the same in rows that are complete.
- **Cause:** A request's time began when its bytes reached the kernel, and a client sends them only after the handshake.
- **Fix:** The gateway reads the ClientHello's age at its first turn, which covers the accept queue, pauses and the wait for a turn. It adds that to the time of a connection's first request, or over HTTP/2 of all, that arrives
  within 100 ms of the handshake's end. `report` then had 36 against the clients' 37.
- **Not chosen:** moving the request's arrival. Its window would then be older, and after 4 s it could no longer be decided, so late requests would become refused ones.
- **Cost:** One system call for each handshake. A client that gives a new connection to a newer request than the one that it dialed for can have that one counted as late: the gateway cannot tell, and errs in the tenant's favour.
  Asynchronous requests, whose time ends in the log, do not count the wait.
- **Test:** `TestRequestsTimeIncludesTheWaitOfItsHandshake`, `TestCountsListAResponseThatItsHandshakeMadeLate`.

An independent tester (a model) of the change measured the error. With Go's pool and three pauses, complete rows had 194 and 204 late requests against the client's 174 and 180, and with a larger pool 432 against 466.
Over HTTP/2 they had 154 against 23, since every early stream was charged; only the first is now. The rest is open, because no request says when its client began to wait (`TestEachHTTP2RequestThatWaitedForAHandshakeCountsThatWait`).
