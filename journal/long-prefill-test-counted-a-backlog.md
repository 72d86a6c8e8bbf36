# The test of long prefills counted a backlog against its alarms

**Finder.** CI, on busy cores.

**Symptom.** `TestLongPrefillsDoNotMakeWorkersReturnRequests` failed now and then: 9 of 260 requests were returned, and it allows 8.

**Cause.** The test was wrong. Its limit is two alarms on each of two workers, each for two requests. But an alarm has a duration,
four times the usual time to a first token, and no count. Two requests fall in those 85 ms only if they reach the worker 50 ms apart, as the client sends them.
A process that was descheduled sends its backlog at once, before the guard has learned of the first rejection.
In 144 traced runs on busy cores, all 196 rejections on arrival fell within an alarm; in another run, one alarm rejected six requests within a millisecond.

**Tried and not kept.** A limit of two rejections for each alarm makes a worker that is really slow accept the rest of a burst.
In `BenchmarkSlowdownOnset` (1,000 seeds), late requests for each onset rose from 4.15 to 4.22 with one shard, and from 4.09 to 4.41 with four.
A needless rejection costs only a commit.

**Fix.** The product is unchanged, as are the test's workload, timing and limit of 8. The test now reads the audit log. Assignments that were all open on
one worker when the guard logged the first of their rejections form a batch, and a batch counts as at most two. Every other rejection counts as before.
That alone is more lenient, so the new `TestAlarmRejectsEveryJobForFourFirstTokenTimes` checks the count and duration of alarms on a simulated clock.
It fails with a third alarm, with alarms a quarter longer, and with the limit above.

| Load on six cores | Runs over the limit, before | After |
|---|---|---|
| 24 copies, each guard paused for 350 ms in every 1.1 s | 6 of 48 | 0 of 48, of which 11 had more than 8 rejections |
| 48 copies | 2 of 48 | 0 of 48, of which none had more than 8 |

**Cost.** None.

**Also seen.**

- With 48 copies, some runs had a request that did not complete: 0 or 1 of 48 in most rounds, and 38 in one. The cause was not traced; the test now prints the response.
- Without any limit on alarms, 8 runs returned only 3 to 6 requests, so neither form of this test detects that. The worker's unit tests cover the limit.
