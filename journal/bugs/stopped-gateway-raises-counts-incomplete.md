# A gateway that stopped in order raised an alert after the guards restarted

- **Found by** an independent tester (a model) of the reported figures.
- **Symptom.** After a scale-down and a rolling restart, the condition of `FloorguardCountsIncomplete` held for all 140 s sampled.
- **Cause.** A ledger snapshot did not say that a gateway's counts were final.
- **Fix.** Snapshot version 4 has that flag. The state hash of `audit replay` omits it, so an old log keeps its hash. The condition now held for 55 s, the minute that began before the snapshot; the alert needs 2 minutes.
- **Test.** `TestSnapshotKeepsAGatewaysOrderlyShutdown`, `TestStateHashOmitsAGatewaysFinalFlag`.
- **Cost.** One byte for each gateway. A snapshot of an earlier release lacks the flag, so the alert can still fire for up to 5 minutes after a stop that precedes the upgrade.
