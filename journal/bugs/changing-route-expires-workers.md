# A changing route to the guards expires healthy workers

- **Found by:** an independent tester (a model) of the [bound on a search's heartbeats](late-answers-multiply-heartbeats.md).
- **Symptom:** Six workers always reach exactly one of 7 guards. When that guard changes, the audit log can show a false shortfall (P2).
- **Attempt:** The bound was undone. The table has the runs with a false shortfall, up to three at once on 3 cores of a busy machine.

| The guard changes every | Before the bound | With it | After its undoing |
|---|---|---|---|
| 1.1 s | 1 of 2 | 1 of 2 | 1 of 4 |
| 4.4 s | 2 of 2 | not run | 3 of 3 |

- **Cause:** An injected partition lets the greeting pass and stalls the handshake, as a proxy or a wrong MTU can. A stalled handshake counted as a busy guard for up to 30 s, and with two of them the search tried a guard that is no voter only every 2 s.
  A trace of the search showed that.
- **Fix:** Guards that only lack the time for handshakes still return pongs. So a stalled handshake does not count while the worker has its last answering connection, and no guard has returned a pong for 250 ms. A late greeting still counts.
  No run had a false shortfall then: 0 of 3 at 1.1 s, and 0 of 3 at 4.4 s.
- **Cost:** In that state a worker can dial up to five more guards. It was not measured with 20,000 workers.
- **Test:** `TestStalledHandshakesDelayTheSearchOnlyWhileAGuardReturnsPongs`, in virtual time. It replaces the scenario of 44 s.
