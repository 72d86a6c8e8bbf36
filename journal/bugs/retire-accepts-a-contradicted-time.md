# `gateway retire` accepted a time at which the gateway still ran

- **Found by:** an independent tester (a model) who deployed the product as a provider would.
- **Symptom:** A gateway refused 5 requests without the guards, and was killed. A `--stopped-at` that was rounded down turned `unknown` into a complete 100%, for good.
- **Cause:** The time was compared only with the gateway's start.
- **Fix:** It must follow the last window that any shard has from that gateway, which counts a window only after its end. So at least one window stays incomplete. The error names the earliest time.
- **Second attempt:** An independent tester (a model) of that fix retired the gateway four minutes later, when the live counts had forgotten it, and got the same 100%.
  Reports now mark the window after a killed gateway's last counts, whatever its retirement says. That also corrects earlier retirements.
- **Cost:** None.
- **Test:** `TestGatewayIsNotRetiredBeforeItsLastCounts`, `TestRestartOfTheOnlyGatewayAndAnEarlyRetirementLeaveGaps`.
