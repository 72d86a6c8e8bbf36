# "Offered" omitted the requests that gateways shed

- **Found by** an independent tester (a model) of the dashboard.
- **Symptom.** Under 1,000 requests/s it showed 426 to 659, unmarked.
- **Cause.** It showed a window that had just ended, before the gateways' counts of it were logged.
- **Fix.** `status` and the dashboard show the window of age 3. An inexact count has `?`, or is a gap in the chart.
- **Cost.** These figures are 2 s older.
- **Test.** `TestLastWindowHasTheCountsOfItsGateways`.
