# The checkers missed preemptions and late decisions, and excused more credits than the docs allow

- **Found by:** a review (by a model) of the tests. [An earlier fix](checkers-excuse-wrong-credits.md) removed the first excuses.
- **Symptom:** From reading. A preemption counted only as one of the 0.1% of late requests, and not at all for a long request. `bench` did not time decisions. A failed run kept three texts for each rule, and `test/faults` and `peak.sh` deleted its files.
- **Cause:** The rules were written for the product as it behaved.

| Before | Now |
|---|---|
| No rule for preemption | One preemption of a ticket that the log calls conforming fails P7 in both checkers, unless capacity may have been below the floors. In `bench`, lag does not void it |
| No rule for `decision_timeout` in `bench` | `late_decision`, for refusals, `guard_unavailable`, admissions and no answer at all. It allows 50 ms and the generators' highest lag in the same seconds. A partition of the gateway excuses nothing |
| Any gateway's fault excused a credit | Only without a key, and only the fault of the request's own gateway. With a key the worker must have failed, as in the simulation. Both checkers |
| Any error of a keyless client excused a credit | Only its own departure before any output |
| An outcome without a known worker excused a credit | It does not |
| `bench` accepted a billed `timeout` at any age | Only in the last eighth, at most 5 s, of `request_timeout` |
| A reset or refused connection was excused within a clock tolerance of any fault | Only of a crash |
| An unstarted request counted as the mean work, which one outlier could raise above the slot share | As the median |
| Three texts for each rule | `violations.txt` has all, except beyond three of `slots_exceeded` for each worker. `report.json` is saved too, and both scripts keep a failed run |

- **Test:** 12 more broken histories in `TestEachBrokenHistoryFailsItsPromise` and `TestKeylessRequestsAreJoinedAndChecked`, with passing ones at their limits; `TestOneOutlierExcusesUnstartedRequestsForOnlyASecond`, `TestCheckSavesItsReportAndEveryViolation`, and a mutation of the black-box record.
  The history "a gateway dies before it confirms a delivery" passed with a key and a healthy worker; it now fails.

## What the new rules found

**A starved leader preempts conforming requests.** 3 requests of 20 ms were preempted in one run of `contract-flood-long-timeout.yaml`, and 1 in `starved-shard-below-floors.yaml` with half of each core taken, which has no other traffic.
Each had the priority `conforming`, which only rule 5 of `dispatch/budget.go` preempts. Probably the leader counts the jobs whose outcomes it has not read as their contract's excess; that was not traced, and no fix was tried.
It was [traced and fixed later](stalled-leader-preempted-conforming-requests.md).

## Kept, and why

- **`late_decision` is a rule of P7,** not of P4 as in the black-box check. A client cannot tell a stall of the gateway's host from a late timer, and P7 is the promise that lag voids and that only tests running alone assert.
  The two tests of an outage assert that under half of their `guard_unavailable` answers are late. With half of each of 3 cores taken in slices of up to 100 ms, they had 0 and 4 such violations, and four other tests had none.
- **A refused connection within `clock_tolerance` of a restart on another machine.** The clocks cannot order the two.
- **The balance at cluster version 0.** It must not be looser. After a shortfall, version 0 lacks the balance that the promise now returns, and a refusal for that is the bug which version 1 fixes.
  The check could miss an excess of version 0 there. No checked load reaches either case: `test/upgrade` has no token floor and no `max_concurrency`.
- **The black-box check's 3 s for the deadline and for `decision_timeout` in CI.** `-product-limits` has the real ones, and needs idle cores.

## The weakened tests

| Test | State |
|---|---|
| The starved shard allows each window's excess as 429s | The former rule was wrong, since half of the windows exceed the floor. `TestShardWithoutTimeRefusesNoInFloorRequestAsOverloaded` adds a load below the floors, where each 429 counts. It passed 2 of 2 runs |
| The 80 ms disk exempts a second | Without the exemption, 217 best-effort requests are unserved. Not fixed: `TestNewLeaderWithASlowDiskShedsNothing` is expected to fail |
| `TestOverloadKeepsFloorsAndEndsWithinASecond` barely passes | It is deterministic, and also passes with 12 seeds for 3: 120 runs |
| `TestLlamaCppReloadIsNoHang` failed once | With `-race` and 16 copies on 3 cores it failed 24 of 160 runs. In 19 of them `/health` missed the test's `StallTimeout` of 100 ms, which is how the worker tells a reload from a stopped process. With all its times multiplied by 4 it passed 96 of 96, and it still fails without the detection |
| No test for the worker's stall in a join, a new leader's credit or the postponed calibration | Each has one now, which failed with its fix removed |
| The starved gateway and the slow shard ignore P7; busy guards get many dials | Unchanged. The starved gateway and the dials are known issues with tests. The slow shard's stops alone exceed the deadline; the simulation asserts P7 for its flood |
| The keyed flood; the wait for a cancel delay | Unchanged: [the first](../test-changes-review.md) was restored earlier, and [the second](../release-review.md) asks for more than before |
| Intermittent known-bug tests are skipped; P8 to the millisecond needs `-long` | Unchanged, and there is one more such test |
