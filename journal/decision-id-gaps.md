# Gaps in the decision IDs of an overloaded shard

Two overloaded runs in peak-runs.md failed the check "a shard's decision IDs have a gap or a repetition". That could have been a lost decision.

`bin/decisions --rate 200000 --duration 4s --dir DIR` on 2 cores fails the same check. One such run, with a generator patched to count each ID, was compared with the guards' disks:

| | Count |
|---|---|
| Highest ID that a gateway saw | 487,862 |
| Decisions in the log, by `audit replay` and by `audit export` | 487,862 |
| IDs that a gateway saw twice | 0 |
| IDs that no gateway reported | 6,060 |
| Tickets that were open when the run ended | 6,060 |

The replay's invariants held. So no decision was lost or repeated. The gaps match attempts that the leader admitted after their gateway had given up, which the generator counts as unanswered and without an ID.
The unanswered requests themselves are a separate bug.
