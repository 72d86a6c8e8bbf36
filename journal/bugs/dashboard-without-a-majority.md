# Without a majority, the dashboard showed dial errors, and an outage of "1 s"

- **Found by** an independent tester (a model) of the dashboard.
- **Symptom.** A viewer with another token than the `dashboard` command's got three Go errors. For others, the event of the outage stayed at "1 s" while it lasted.
- **Cause.** A guard waits 3 s for a majority before it says why it cannot check a token, and the proxy gave up after 2 s. The page cut events off at the time of the status, which stops without a majority.
- **Fix.** The proxy waits 4 s for such a viewer, and shows a guard's answer alone if it has one. The history has the guard's own time.
- The new test then showed that a *paused* majority hid the history altogether: the proxy kept asking a paused guard first. It now prefers the guard that gave the newest stale status.
- **Test.** `TestDashboardHistoryEqualsTheReport`.
