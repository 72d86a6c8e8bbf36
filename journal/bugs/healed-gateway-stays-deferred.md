# A gateway's requests stayed deferred for a second after its links had healed

- **Found by** an independent tester (a model) of the core.
- **Symptom.** After a gateway's links to the workers had been reset for 0.2 s, 10 of 10 new conforming streams waited 440 to 940 ms.
- **Cause.** Only an outcome showed the leader that the gateway reached a worker again. A long trial request gave none.
- **Fix.** After a failure report, a gateway follows its dispatches with a ping, and reports the first pong. The streams now start within 10 ms.
- **Cost.** One more kind of report (node protocol 6).
- **Test.** `TestFirstPongAfterAFailureIsReportedOnce`, `TestGatewayIsNotDeferredOnceATrialHasReachedItsWorker`.
