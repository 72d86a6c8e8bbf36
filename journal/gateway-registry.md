# Gateways register in the control log

## Problem

A gateway keeps its refusals in memory until a shard logs them. Reports and `status` inferred from the shards' logs which gateways should have reported, and each inference had a hole:
a silent gateway was presumed dead after 5 minutes, and one that reached no shard was unknown. Patches for the holes had grown to successor matching by a hash of the name, comparisons between
all pairs of shards, inheritance from shard 0, a file that survived pruning, and reports that read the log to both ends. Two tests still showed complete rows that lacked refusals.

## Options

Only the chosen one was built.

| Option | Result |
|---|---|
| Registration in each shard's log | Rejected: a gateway that misses one shard is unknown there, and a snapshot or a prune must carry the list |
| Registration in the control log, which is never pruned | Chosen. A shard's gap is the registered windows less the counted ones |
| A lease, after which a gateway closes its port | Rejected. It would bound a dead gateway's marks soundly, but a gateway must answer `guard_unavailable` through an outage of any length |
| A closed connection or a refused dial as proof of death | Rejected: a rejecting firewall gives the same signals |
| A successor of the same name | Rejected: gateways may share a name |
| A successor that has bound the same address on the same host, with the same name | Chosen. It covers systemd and a restart within a pod. A predecessor that still drains registers again |
| A closed port until the registration commits | Written, and removed before it ran. A refused connection is as absent from a report as an unlogged 503, and a gateway that starts in an outage would break the promise of `guard_unavailable`. It now fails `/readyz` instead, and backdates its registration to its first refusal |

A gateway compares the catalog with what it expects, and resends on a difference. So there is no answer, no heartbeat, and no state in the leader, and a wrong `gateway retire` repairs itself when the gateway returns.

The first version sent the endpoint only after the bind. A gateway that was killed in between had none, so no successor closed it: 30 kills at 20 to 250 ms after the start left one open in 3 of 3 runs.
The first registration now names the endpoint, and a flag reports the bind (0 of 3 runs). A gateway that stops while the guards have no majority still stays open, and logs the command that retires it.

## Live counts

`status` summed the open window and the two before it, whose refusals were not yet logged, and did not mark them. The first fix ended the minute a fixed 3 s ago, which delayed every figure, and failed five tests
that read a window directly after its counts. The minute now ends with the last window that every registered gateway has counted, and names it.

An idle contract keeps the verdict of its last window with an outcome. That is a warning, not a problem: otherwise one late request would fail `status --check`, and stop a rolling restart, until the tenant's next request.

## Cost

- A gateway that is killed and not restarted in place marks all rows until an operator retires it. `--stopped-at` clears them afterwards.
- Three control changes in a gateway's life, and about 60 bytes in the catalog. Nothing for each request or second. A status takes one lookup for each gateway and shard, where it compared all pairs of shards.
- A gateway that is cut off takes up to 1.5 s instead of 0.5 s for its last step of shutdown. A connected one stopped in 94 ms in all (one run).
- A report of a period with registrations no longer reads the log to its end or start. Counts that arrive over 65 minutes late leave the row marked instead of filling it.
- The inference remains for periods of earlier releases, about 400 lines. Without `pruned-gateways`, such a period of a pruned log has more marks unless the archive is passed.
- 901 lines added and 480 deleted, without tests; about 100 of each only moved.
