# The live chart showed 23,000 refusals a second under a load of 70

- **Found by** an independent tester (a model) of the dashboard, who killed two guards for 53 s.
- **Cause.** The page took the rise of a counter between two polls. Gateways log the refusals of a whole outage at its end.
- **Fix.** `/v1/activity` has each shard's refusals by their window of arrival, and the chart draws those, with a gap where a gateway's counts are missing.
- **Cost.** 120 numbers a shard in each poll, and one addition for a refusal. The series ends 3 s before the others.
- **Test.** `TestDashboardHistoryEqualsTheReport`, `TestCountsOfAnOutageOfTheLogKeepTheirWindows`.
