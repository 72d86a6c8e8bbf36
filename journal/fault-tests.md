# Fault tests on real processes

The problem: the deterministic tests cover the state machines, but not the code that connects them to disks, sockets and
each other. `scenarios/faults` and `test/faults` run whole clusters under `bench`.

## How partitions are injected

| Option | Result |
|---|---|
| Firewall rules or network namespaces | Not built: they need privileges, which CI may lack |
| A proxy on each link | Not built: a node advertises one address to all peers, so a proxy cannot tell who calls without ending TLS |
| The receiver holds back input by certificate name | Chosen. It costs one atomic load a read, and delays data as TCP does rather than dropping frames |

It does not model TCP's retransmission backoff, and a one-way partition lets data flow the other way for ever. Real partitions
on separate machines covered both, and found nothing more.

## Random schedules

320 seeds ran twice, on 20 machines of 4 vCPUs with four clusters each. In the first round 17 runs lost a port, 2 were void and 1 met the generator's
`result_expired` bug. In the second, 318 passed, 1 lost a port and 1 had the wrong window below. Neither showed a lost decision or a duplicate run; the
reports of the runs that lost a port were not read.

## Bugs in the product

| Found by | Symptom | Cause | Fix |
|---|---|---|---|
| Reading the code | A damaged or missing request ID archive made the guard exit, or stop taking snapshots | Nothing handled `ErrDamaged` | Hand over, empty the archive, reopen the replica; a snapshot ahead of the archive counts as corrupt |
| Writing that repair | A bit flip in the leader's archive would be copied to every replica that recovered from it, and a follower never read its own | Checksums were checked only by lookups and merges | Verify during an export, and scrub |
| `retries` | A missed floor, and a stall of 1,742 ms, with `--request-ids-in-memory 1` | Each generation took several syncs, and 8 pending ones blocked the apply goroutine | Write pending small generations as one run. The next run, on less busy cores, stalled 79 ms |
| `clocks-of-a-majority` | 3 missed floors and 32 `guard_unavailable` after all wall clocks stepped 5 s forward | Cluster time stepped at once, so gateways' arrival stamps were too old until their next ping | Step by 1 s each second |
| `two-shards` | A stall of 505 ms when a leader was paused | Its successor handed the shard straight back to the paused preferred leader | The return now waits until that replica has been steady (fixed by the work on shards). The stall became 63 ms |
| Random schedules | 17 of 320 runs lost a node to `address already in use` | `dev` took ports up to 32,000, and these hosts' ephemeral range starts at 16,384 | Ports below 16,384 |
| Random schedules | The same, in 1 of 320 runs | Two clusters that started together chose overlapping ports | Each keeps the first port of its blocks bound |
| Random schedule 541 | A request was stamped over 100 ms early, in the previous window | Inferred from the logs: a guard that had restarted 0.3 s before was behind by a slow round trip, and the gateway followed it | Only a guard that has been steady for 4 s sets a gateway's clock back. A unit test reproduces that sequence. An overloaded run of `damaged-logs` had the same symptom 1.1 s after a guard's restart |
| `failover-*` | Stalls grew during a run | A new leader copied all closed tickets, up to 250,000, into untouched memory | See below |
| Reading the code | Relay routing stalled up to 163 ms on a paused leader | See below | See below |

### Stalls that grew during a run

The first guess was noisy neighbours, because 80 other test clusters had started at the same moment. A second run on idle machines had its
worst disk-stall trial at the same position, trial 11 (267 ms, then 262 ms). That is where the table of closed tickets passes 65,536 entries
and is copied to grow; from then on each new leader also cloned it. Now a table grows to a whole generation early, and a clone shares
the entries and copies only the index. The two changes were measured together.

| Median / longest stall, ms | Before, trials 1 to 10 | Before, trials 11 to 20 | After, trials 1 to 10 | After, trials 11 to 20 |
|---|---|---|---|---|
| Leader paused | 68 / 74 | 117 / 149 | 72 / 133 | 67 / 93 |
| Disk stalled | 31 / 56 | 68 / 136 | 35 / 138 | 74 / 102 |

The pause no longer gets worse. The disk stall still does, for a cause that was not isolated. The early growth of the table now falls in
trial 1, which is the worst trial for a kill and for a pause. All these runs had huge pages in the guard's heap, which made it zero large
tables eagerly. Without them, on another machine (the second column in docs/failures.md), the disk stall stayed under 50 ms in all trials.

### Relay routing

Two sequences cost a second acknowledgement timeout of 70 ms, and each has a deterministic test. A gateway whose healthy relay fell
silent avoided that relay, and could then choose the paused leader, which had not yet missed a ping for long enough. A gateway could also
hear of the new leader before its relay did, which then forwarded the new session to the old leader.

The real-process comparison is too noisy to show the gain. With 16 gateways and 20 pauses a run, the median and longest stalls were
62 and 197, 113 and 224, and 92 and 246 ms before; 114 and 163, 70 and 165, and 68 and 118 ms after. With 4 gateways on a shared machine they
were 68 and 97 ms before, and 73 and 252 ms after. All these runs also had the growing stall above.

## Bugs in the tests

| Symptom | Cause | Change |
|---|---|---|
| `conflicting_outcomes` in one random schedule | The generator read a stream's `result_expired` as a failure, but it means completed | It reads it as it reads status 410 |
| `majority-lost-for-minutes` was void | A worker restarted in the outage cannot be ready within the injector's 60 s | It restarts 11 s before the majority returns |
| Void random schedules | The injector failed when a peer of a partition was exiting | It retries a reset |
| `busy-machine` was void | At 16,000 requests/s on 2 cores the generator ran out of descriptors | 7,000 requests/s; docs/failures.md reports both |
| The archive scenario did not always log `snapshot received` | On a slow machine the hot log still began at entry 1, so a guard repaired itself without a peer | That assertion moved to the replay test, which waits until the start of the log is released |
| None yet | On a slow machine, one disk fault could begin before the last was repaired, and two lost disks stop a group by design | `serial: true` |

## A leader that cannot seal stalled its shard

`TestDiskFillsUnderLoad` failed in two full test runs, and passed alone. Bounding the unsealed log had made the applier
wait for the sealer. On a full disk, a leader then applied nothing, so it proposed nothing; no append failed, and it never
handed over. The shard admitted nothing for the test's 60 s. It depended on whether four segments filled before the
preallocated log files did.

Wrong guess: that sealing freed space and the disk did not stay full. The test was changed to refill the disk, failed
again, and was restored. The status in its output (`offered` 0) had shown the stall both times.

A leader that waits for a failing sealer now hands over. `TestLeaderThatCannotSealHandsOver` fails without that.
