# A disconnect after extra input was not noticed, and was billed

- **Found by** an independent tester (a model) of stress.
- **Symptom.** An HTTP/1.1 client that sent an empty line or a second request, and then left, was billed for the whole generation. After an empty line, an idle connection got an unsolicited 400.
- **Cause.** With any input buffered, the connection waited for the end of the exchange without watching its socket.
- **Fix.** The wait runs on the event loop and ends when the peer closes. Empty lines before a request start no timeout. Outside Linux, a disconnect behind a pipelined request is noticed only at the next write.
- **Test.** `TestDisconnectIsReportedAfterExtraInput`, `TestEmptyLineAfterARequestStartsNoReadTimeout`.
- **Cost.** A pipelined request starts one round of the event loop later.
