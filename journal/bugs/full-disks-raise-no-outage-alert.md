# Full disks stopped all service without an outage alert

- **Found by:** an independent tester (a model) who deployed the product as a provider would.
- **Symptom:** 52 of 52 in-floor requests failed for 60 s. Every group had a leader, no critical alert fired, and `status` advised to retire three live gateways.
- **Cause:** A leader stays while its followers answer, whether or not they can write. The alerts and `status` tested only leadership.
- **Fix:** A leader measures for how long it has had uncommitted entries and committed none. That is a metric, a critical alert and a problem in `status`, and such a leader calls no gateway silent.
  It covers hung disks and failed watermarks too.
- **Rejected:** Making that leader resign. No replica can write a vote, so the group would only need an election after the disks are freed.
- **Cost:** One clock reading for each commit.
- **Test:** `TestLeaderMeasuresHowLongFullDisksStopItsCommits`, `TestLeaderThatCommitsNothingIsAProblemAndBlamesNoGateway`, and the alert's own.
