# `report --sla` stated a complete 100% for a total outage

- **Found by:** an independent tester (a model) who deployed the product as a provider would.
- **Symptom:** Behind a balancer that follows `/readyz`, 60 of 80 in-floor requests failed in a loss of the guards' majority. The row had `floor_attainment` 1 and was complete.
- **Cause:** A gateway that was out of the balancer later covered those windows with counts of zero, and those were taken as evidence that nobody had asked.
- **Fix:** From cluster version 1, a gateway's counts name the windows in which it had been unready for a second: without a fresh catalog or its leader, draining, or paused.
  A window is complete only if a gateway that was ready has counted it. Reports, rollups and the live counts share that rule (`coverage.Tracker`).
  An independent tester (a model) of that fix restarted all gateways within 1.3 s, and got 100% again. So a gateway's first and last windows are no evidence either.
- **Options:** Marking such windows as uncounted needs no format, but one drained gateway would make every contract's month unknown.
  Putting the span in the gateway's registration avoids the rollup's format, but the counts could then be logged without it.
- **Cost:** A month with a total outage now has the attainment `unknown`, even behind a balancer that kept sending requests, where the figure was exact. `floor_missed` is still the count that the gateways saw.
  An unready gateway opens a session to each shard for its counts.
- **Test:** `TestCountsNameTheWindowsInWhichTheGatewayWasNotReady`, `TestWindowIsIncompleteWhileNoGatewayIsReady`.
