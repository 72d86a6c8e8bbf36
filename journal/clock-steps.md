# Request IDs and tickets do not age by a clock step

## Problem

All ages were in cluster time, which followed a forward step of over 30 minutes at once. After a step of 48 hours, a retry got a second ticket and bill
(`TestRetryAfterAStepOfAllClocksGetsItsFirstTicket`: ticket `0-2` for `0-1`). A step of 40 minutes failed 7 of 925 conforming requests.
A restart of all guards with such clocks did the same, and there a step cannot be told from downtime.

## Options

Only the last was built. The others were rejected by argument, apart from the first's one run.

| Option | Why not |
|---|---|
| Follow every step at 25% | It passed the scenario, but correctly dated UUIDv7s are refused once cluster time lags by an hour. After a wrong step of 48 hours, floors admit 25% more for 8 days, and the drift then takes five times as long to undo |
| Step, and shift every open age | Arrival stamps in flight, the scheduler's queues and the gateways' windows all hold cluster times. Attempts that cross the step are refused, which breaks P1. A wrong step could never be undone |
| Measure the retention on the lease clock alone | A UUIDv7's time is on no such clock. Its watermark would lag by all downtime since `init`, and the archive would grow with it |
| One watermark: the cluster time of one retention ago | After a wrong step and its correction, it passes real time a day later, and every new UUIDv7 is refused for 20 days |
| **Chosen:** never step while running, and bound the present by all recent readings | |

The lease clock (`Catalog.Elapsed`) never runs faster than real time. Each reading of cluster time or of the median wall clock, minus `Elapsed`, is an origin. The control log keeps
the least and the greatest origin for each sixteenth of the retention. An ID expires by the earliest time that they give, and may lead the latest by an hour. So clients are
served whether their clocks stepped with the guards' or not, and a step stops mattering after one retention. The ledger's rules did not change: the leader only logs a lower watermark.

A restart's gap is logged as well, and a ticket's age excludes it. Its worker and gateway still enforce `request_timeout` on their monotonic clocks.

## Wrong guesses

- That a longer memory of IDs is harmless. Simulation seed 240 of `TestMoves` found a retry that still had its ticket, after the ticket's claim to a credit had expired by cluster time.
  Unsettled tickets and stored results now expire by the same bound.
- The first version logged every gap of 1 s. A follower that applies the last entry only at its election would so have extended `request_timeout`. The least step is now a minute.

## Cost

- About 200 lines added and 20 deleted. Nothing for each request; a shard scans at most 18 periods for each catalog. With steady clocks, the log gets the list once in 90 minutes, and when an origin passes a whole second.
- IDs, and their files, stay longer by the downtime within the retention, and by up to a sixteenth of the retention after that.
- A real forward step of over 30 minutes, as after a suspension of all guards, is followed at only 5%. Windows and bills are dated too early until all guards are restarted, of which `status` warns.
  `CLOCK_BOOTTIME` would recognize a suspended host, but not a paused virtual machine, and was not built.
- After a restart with stepped clocks, queued tickets still fail with `timeout`, unstarted, as they do after real downtime.
