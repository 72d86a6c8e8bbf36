# A stream that was on time counted as late when its worker reported it

- **Found by** an independent check (by a model) of histories with faults: 13 to 17 report rows in each 4 minutes.
- **Symptom.** A client had its first token after 15 ms, and the gateway was then paused. The log had a latency of 561 ms, and `report` counted a conforming miss in a complete row.
- **Cause.** Only a gateway stated the time of the first token. Without it, the latency was derived from the time of the outcome's log entry, which included the leader's wait for the gateway.
- **Fix.** A worker's report has the age of the first token, which needs no cluster time. The same run now logs 14 ms. A gateway that delivers the token late still says so in its counts.
- **Cost.** A byte in each such report, and the time in the log for those streams. If the gateway dies before the first token, the log shows the worker's time, although only a retry can receive that token.
- **Test.** `TestStreamThatItsWorkerReportsLateHasTheLatencyOfItsFirstToken`, `TestStopReplyHasTheAgeOfAStreamsFirstToken`.
