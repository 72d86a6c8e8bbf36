# A broken link to the worker gave a cancellation the wrong bill

- **Found by:** a review (by a model) of the journal and the docs.
- **Symptom:** From reading. A lost Ack left delivered content unbilled, and a lost retraction billed a client that had received nothing.
- **Cause:** For `DELETE`, only the link to the worker carried what a client had received.
- **Fix:** The gateway restates both on a new link. It also tells the leader, when its client leaves and when it reports the worker unreachable. See
  also `cancellation-bill-of-silent-gateway.md`.
- **Test:** `TestDepartureAndLostContentAreRestatedOnANewLink`, `TestDeleteIsBilledByTheStatementOfTheOnlyClientsGateway`,
  `TestDeleteIsBilledByTheReportOfAGatewayThatCannotReachTheWorker`.
- **Cost:** Node protocol 6.
