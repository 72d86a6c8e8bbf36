# The latency chart had the wrong deadline, and an old value as the current one

- **Found by** an independent tester (a model) of the dashboard.
- **Symptom.** After a deadline was raised, late requests looked on time. An idle contract's legend showed a latency over a minute old.
- **Cause.** The chart drew the current deadline over all windows, and the legend took the last point of any age.
- **Fix.** Each window has the deadline of the requests that ended in it. The legend omits points older than 5 s.
- **Cost.** Two more numbers in each row of `/v1/activity`.
- **Test.** `TestDashboardFiguresEqualTheReport`.
