# Rolling upgrades by a cluster version

## Problem

Every release needed a full stop. The handshake refused another protocol byte, an appended field was malformed, an unknown flag bit was
silently dropped, and a replica panicked on a newer entry. Encoders always wrote the newest format, which also selects the ledger's rules.

## Options

| Option | Result |
|---|---|
| Negotiate a version for each connection | Rejected unbuilt. Guards relay payloads without decoding them, and gateways decode control entries, so the two ends of a connection are not the writer and the reader |
| A version in the frame header | Rejected unbuilt. Every relay and about 25 decoding sites would have to pass it on |
| A new frame type for each changed message | Rejected unbuilt. `Outcome` alone is in several frames, an entry, a snapshot and the request ID archive |
| Reconnect at the switch | Rejected unbuilt. It would restate every session at once |
| **Each payload starts with its version** | Chosen. No decoding site or relay changed, and nodes need not switch together |

A stored format's number is its base plus the cluster version, so the catalog needs no field for it: the first change in format 12 is the finalization.
The first version is 0, so that a zero value is right everywhere. An encoder that was told no version writes 0, which every node reads.
A ledger keeps the version of its last entry, and writes its snapshot in that. A catalog that lags therefore never lowers it.

A guard takes the version only from its own catalog, because after a restore a peer may still run the replaced history. Other nodes follow the guards that they dial, and a frame
announces a rise. A node exits as too old only on the word of a guard that it dialed, of its own epoch or a later one.

The catalog does not record the nodes' releases. `finalize` asks every guard for its connections instead, which costs nothing between upgrades.
An old node that is down then, or connects between that question and the commit, is refused afterwards.

## Tests

The test build is this source with ten insertions, compiled through `go build -overlay`. A build tag or a linker flag would have put the next version's code into the product, and into the old binary.
Three rolls, two kills of a leader and the finalization take about 55 s with the build, on three cores. Two planted bugs fail the test: a snapshot written in the newest version, and a missing announcement.

The first run missed 6 admissions in 2 tenant-seconds. Its clients chose gateways themselves, and the checker counts a refused connection to a gateway without a declared fault.
Declaring the restarts would have excused them, so the test now runs behind the shipped HAProxy configuration with `--drain-delay`, as an operator would, and excuses nothing.

Golden values are hashes of the fields' names, so that a new field moves no other. A check of decoding and encoding alone would pass two exchanged fields, and a new flag bit.

## Cost

- 771 lines added to the product and 137 deleted; 940 lines of tests.
- One byte and one atomic load for each frame. Encoding and decoding a `Dispatch`, a `Result`, a `ShardRequest` and a `ShardReply` took 1,084, 1,093 and 1,334 ns before, and 1,146, 1,235 and 1,236 ns after, on a shared host.
- Raft messages, log files, results and the request ID archive keep their own format numbers and are only pinned. A release that changes one must pass the cluster version to its writer.
- `releasedVersionCount` in `internal/testing/golden` must rise with each release of a new version. Until then `make golden` can rewrite that version's files.
