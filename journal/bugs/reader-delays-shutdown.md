# A finished reader delayed a worker's shutdown

- **Found by:** a tester (a model), as a lead.
- **Symptom:** SIGTERM took 30 to 60 s, three times. Those runs were not repeated; the cause below was shown in the worker's test harness.
- **Cause:** A reader was identified by its connection, so one whose Ack came on the gateway's other connection stayed registered.
- **Fix:** Reads and Acks name the client's request.
- **Test:** `TestReaderThatChangesSessionsDelaysNoShutdownAfterItsAck`.
- **Cost:** Node protocol 6.
