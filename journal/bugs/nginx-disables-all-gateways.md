# nginx refused every request after a rolling restart

- **Found by** an independent tester (a model) of clients.
- **Symptom.** Two graceful restarts, a second apart, gave 8.6 s of 502 responses, mostly with both gateways ready.
- **Cause.** By default, one failure disables an upstream server for 10 s.
- **Fix.** The configuration lists each gateway again as a backup that is never disabled, and gives up a connect after 1 s. `max_fails=0` alone would keep dialing a dead machine.
- **Test.** `TestNginxUsesAGatewayAsSoonAsItReturns`.
- **Cost.** Each gateway has two lines.
