# The dashboard's history misdated and dropped incidents

- **Found by** an independent tester (a model) of the dashboard, in Chromium.
- **Symptom.** Misses of 09:51:48 to 09:51:56 were listed as "09:51:30, 60 s", and in the day's range as "09:36:00, 12 min". A tenant's chart had 63 of 134 missed floors in the next interval, in which all requests were admitted.
  An outage of the majority of 09:47:20 to 09:48:13 was "09:48:00, 30 s", without "at least", and a token contract with 264 answers of 503 was not named. Two late requests of a small tenant were listed, and were gone 20 s later.
- **Cause.** The history dated a count by when a guard sampled it, which for a missed floor is 5 to 15 s after the request, and for a gateway's refusals after the outage. The page then derived events from the intervals, with 0.1% of the cluster's requests as the threshold for late ones.
- **Fix.** The collector keeps counts in slices of 5 s by the request's arrival, as `report` does, and a sample takes only slices that can get no more admissions. Counts that come later are added to their own interval.
  Each guard keeps runs of misses with their first and last window, apart for missed floors, unknown floors and late requests; the threshold is each contract's own. A window's completeness is checked again for 128 s, so it changes when a gateway delivers its counts.
- **Rejected.** Taking the conforming requests that *ended* since the last sample as the threshold's denominator: they are of other windows than the misses. Drawing an interval with unknown floors as a gap: one flooding token contract would hide every other's misses for good, so they are a series of their own.
- **Cost.** Applying a request's three records took 0.96 to 1.11 µs, against 0.95 to 1.23 before, in five alternated runs on a busy machine. With 50,000 contracts a sample holds the log for 7 to 10 ms in every 5 s, against 27 to 34 ms in every 10 s. Counts appear after 5 to 20 s, as before. The answer of `/v1/history` has no `missed_tenants`; its events name them.
  Refusals of an outage's windows that are over 128 s old at its end stay incomplete, as in `status`.
- **Test.** `TestDashboardHistoryEqualsTheReport` pauses the worker, and then two guards across the end of an interval, and compares Chromium's events and each interval with `report`. `internal/guard/stats/history_test.go` has the same in virtual time.
  With two of three guards killed for 20 s under 70 requests/s, the events had the 1,295 missed floors, 69 unknown ones and 55 late or failed requests of `report`.
- **Regression of that fix.** An independent tester (a model) of the late fixes found that a guard that led just after its restart sampled windows of the replayed log as new history.
  `Collector.EndReplay` now marks the end of the replay when the guard becomes the leader. `TestGuardThatLeadsJustAfterItsRestartSamplesNoReplayedWindow` covers it. No further tester has tried this change.
