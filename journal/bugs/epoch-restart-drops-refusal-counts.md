# A gateway's restart for a new epoch dropped its refusals unmarked

- **Found by** an independent tester (a model) of the core.
- **Symptom.** After a full stop, a copy of all guards' directories and a start under load, in-floor requests got 503. Their rows in `report` had `shed=0` and `incomplete=false`.
- **Cause.** The gateways joined the old epoch, refused requests, and restarted without final counts, which no guard would accept. A report marks the silence of a gateway
  only from its last record, and these had none.
- **Fix.** The restart passes on each shard's windows with unacknowledged refusals, and the time from which refusals had no window for lack of a catalog or clock.
  The next run reports them as uncounted. No stored format changes.
- **Cost.** Those rows are incomplete, and the refusals are not in `shed`. The time without a window crosses the restart as local wall time, so a step of the clock just then shifts its start.
- **Test.** `TestUnacknowledgedRefusalsAreUncountedInTheNextEpoch` and `TestRefusalWithoutAWindowIsUnreportedUntilAcknowledged` cover the state machine. The restart was checked on real processes.
- **Open.** A gateway that exits or dies [before it has reached any shard](unknown-gateway-refusals-unmarked.md) passes nothing on.
