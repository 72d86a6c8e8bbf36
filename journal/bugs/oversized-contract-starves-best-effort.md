# A contract beyond its slot share left best-effort requests no slot

Figures are simulated: 256 slots, and a floor of 78% whose requests take 100 ms instead of the declared 80, for 20 s.

- **Found by:** an independent tester (a model) of the scheduler.
- **Cause:** A concurrency is 1.25 times the share, so it can cover every slot, and nothing kept a contract from using that margin all the time.
- **Fix:** While best-effort requests are present, a contract above its share whose requests are longer than declared leaves them the last sixteenth of the slots. Its requests that wait for this are logged as outside the share.
  A stated `max_concurrency` is a right, so that contract does not yield.

| Commit | Design | Best-effort requests completed | Assured ones that time out | Useful work |
|---|---|---|---|---|
| 3 ms | Before | 0 | 0.4% | 96.9% |
| | **The sixteenth** | 14% | 4.1% | 93.9% |
| | The sixteenth less transit | 5% | 2.9% | 94.1% |
| | Yield until best-effort jobs hold a sixteenth | 0: the contract's backlog preempts them all | 2.4% | 93.7% |
| 25 ms | Before | 0.1% | 3.3% | 91.6% |
| | The sixteenth | 28% | 12% | 80.2% |
| | The sixteenth less transit | 0.6% | 5.4% | 88.4% |
| | **No yield** | 0 | 2.2% | 93.5% |

- **Open:** With a slow commit the rule costs too much, so it is off (`TestContractBeyondItsSlotShareLeavesBestEffortSlotsWithASlowCommit`). With the tenants on different shards, best-effort requests get only 0.6%.
- **Test:** `TestContractBeyondItsSlotShareLeavesSlotsForBestEffortRequests`.
