# A gateway's first load waited for its dials to the workers

- **Found by:** an independent tester (a model) of the system's limits.
- **Symptom:** With 1,000 worker processes, a ready gateway made 1,604 to 3,145 of its first 18,000 requests late. The benchmarks host 250 workers in a process, which hid it.
- **Cause:** Only a fleet of up to 32 processes was dialed in advance. Otherwise all handshakes ran at once, beside the event loop, and again after five idle minutes.
- **Fix:** A gateway dials up to 4,096 processes, 16 in each 25 ms, and is ready when they have connected or 0.5 s after the last dial. In a larger fleet it dials those of its cell.
  Each gateway starts at another address. These links stay open, and all handshakes run in [turns](tls-handshake-collapse.md). The same load then had no late request, and a p99 of 107 ms instead of 987.
- **Worse runs:** On another machine, where 0.4.0 made 1,093 to 2,723 requests late, nine runs had 145 to 398. The gateway used 0.4 of its core, and the 1,000 workers nearly all of their four.
  They shared one state directory, which each sweeps at its start. That is the likely cause, but was not isolated there. With a directory for each, three runs on the first machine had none.
- **Cost:** Readiness takes 1.6 s more for each 1,000 processes. An idle gateway keeps a connection to each. Above 32 processes, the second link, for best-effort streams and large bodies, is still dialed on demand.
- **Tests:** `TestLargeFleetIsDialedAtABoundedRateAndStaysConnected`, `TestFleetBeyondTheLimitIsDialedOnlyInTheGatewaysCell`, `TestUnreachableWorkersDelayReadinessOnlyBriefly`.
