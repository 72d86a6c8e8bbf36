# Reports lacked the last refusals of a stopping gateway

- **Found by** an independent tester (a model), as a lead.
- **Symptom.** Five clients finished their uploads 0.1 s after a gateway's `--drain-timeout`, and got 503. The report had no row for that second, and did not mark it as incomplete.
- **Cause.** The gateway sent its final counts, and then answered on its open connections for another 0.5 s.
- **Fix.** It first refuses, then closes its connections, and then sends the final counts. The same run now marks that second as incomplete.
- **Cost.** Such a gateway exits one commit later, or 0.5 s later without the guards.
- **Test.** `TestFinalCountsMarkARefusalOfAStoppingGateway`, which covers the state machine. `TestReportMarksARefusalAfterTheDrainTimeout` covers the order of the process's steps.
- **A related lead, which is no bug.** A gateway seemed to ignore SIGTERM while all guards were stopped. An idle one exits. One that holds a ticket, even of an asynchronous request
  or of a client that has left, waits for its outcome: it exited once the guards were back, with every ticket completed, or else at `request_timeout`.
