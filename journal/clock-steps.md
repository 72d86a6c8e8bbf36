# Request IDs and tickets do not age by a clock step

## Problem

All ages were in cluster time, which followed a forward step of over 30 minutes at once. After a step of 48 hours, a retry got a second ticket and bill
(`TestRetryAfterAStepOfAllClocksGetsItsFirstTicket`: ticket `0-2` for `0-1`). A step of 40 minutes failed 7 of 925 conforming requests.
A restart of all guards with such clocks did the same, and there a step cannot be told from downtime.

## Options

The last two were built. The others were rejected by argument, apart from the first's one run.

| Option | Why not |
|---|---|
| Follow every step at 25% | It passed the scenario, but correctly dated UUIDv7s are refused once cluster time lags by an hour. After a wrong step of 48 hours, floors admit 25% more for 8 days, and the drift then takes five times as long to undo |
| Measure the retention on the lease clock alone | A UUIDv7's time is on no such clock. Its watermark would lag by all downtime since `init`, and the archive would grow with it |
| One watermark: the cluster time of one retention ago | After a wrong step and its correction, it passes real time a day later, and every new UUIDv7 is refused for 20 days |
| Never step while running | It was the first fix. After a correct step of 10 hours, windows and bills were dated early for 8 days, unless all guards restarted |
| **Chosen:** log each step, exclude it from ages, and bound the present by all recent readings | |

The lease clock (`Catalog.Elapsed`) never runs faster than real time. Each reading of cluster time or of the median wall clock, minus `Elapsed`, is an origin. The control log keeps
the least and the greatest origin for each sixteenth of the retention. An ID expires by the earliest time that they give, and may lead the latest by an hour. So clients are
served whether their clocks stepped with the guards' or not, and a step stops mattering after one retention. The ledger's rules did not change: the leader only logs a lower watermark.

A restart's gap is logged as well, and a ticket's age excludes it. Its worker and gateway still enforce `request_timeout` on their monotonic clocks.

## The online step

The control leader proposes the step as a change, once the median has been over 30 minutes ahead for 1 s. A shard then moves the stamps of attempts in flight past it, and starts a new scheduler, as after an election.
An outcome logs the time that its ticket skipped, so latencies exclude it. Downtime is real, so only online steps are treated so.

| Version | Result |
|---|---|
| A logged step alone | 1 of 992 conforming requests got 503 at 120 a second, and 26 of 7,495 at 1,500 |
| With shifted stamps and a new scheduler | None of 992, and none of 7,495 in two runs |

`TestStepOfClusterTimeUnderLoad` then steps the clocks amid the simulation's faults and moves. It found these:

| Defect | Seeds | Fix |
|---|---|---|
| The step looked like an outage, whose grace kept a dead worker for over 2 s | 5 of 200 | The gap excludes it |
| A redirect's counts of the old window used the new window's floor | 5 of 700 | A redirect names its window |
| A leader stepped its own clock, and was cut off before the commit | 1 of 700 | Only the commit advances clocks |
| A new shard leader had the stepped ledger, but not yet that catalog | 1 of 700 | It waits for the catalog |

## Wrong guesses

- That an online step must refuse the attempts that cross it.
- That a longer memory of IDs is harmless. Simulation seed 240 of `TestMoves` found a retry that still had its ticket, after the ticket's claim to a credit had expired by cluster time.
  Unsettled tickets and stored results now expire by the same bound.
- The first version logged every gap of 1 s. A follower that applies the last entry only at its election would so have extended `request_timeout`. The least step is now a minute.

## Cost

- About 200 lines added and 20 deleted. Nothing for each request; a shard scans at most 18 periods for each catalog. With steady clocks, the log gets the list once in 90 minutes, and when an origin passes a whole second.
- IDs, and their files, stay longer by the downtime within the retention, and by up to a sixteenth of the retention after that.
- A wrong forward step of over 30 minutes dates windows and bills late, and is undone at only 5%. Nothing distinguishes it from a correct one.
- The online step adds about 150 lines, and two comparisons for each attempt. The schedulers forget their estimates at a step. Floors start a new window at it, so that real second can admit up to twice the floor.
- After a restart with stepped clocks, queued tickets still fail with `timeout`, unstarted, as they do after real downtime.
