# Certificate revocation

**Problem.** A node certificate lasted two years, could not be revoked, and let a worker register under any name and model.

| Question | Chosen | Rejected |
|---|---|---|
| What is revoked | A name's certificates up to a time | Serial numbers: `cert issue` is offline, so the cluster knows none. The name for good: a guard could never return |
| The time of issue | A URI in the certificate, or else the start of its validity | That start plus the hour of backdating: another issuer's certificates of the last hour would escape |
| Distribution | The catalog, and a frame from every guard on every connection | The catalog alone: workers and learners have none, and a guard with a stalled disk would keep relaying a revoked worker's heartbeats |
| A restarted worker | Accepts no connection before its first lease answer, which follows the list | A file of revocations: one more stored format |
| Where limits are checked | At the guard that holds the connection | At the control leader, to which relayed heartbeats carry no certificate |

The list only grows, so its copies merge in any order. The rejected options were reasoned, not built.

Under light load, a certificate's connections to three guards and four workers had all closed 59 ms after the command started (one run).

**Cost.** 1,116 lines added and 121 deleted, with tests and generated code. Nothing for a request; a binary search for a handshake, and a second
decoding of a limited worker's heartbeats. A change sends the whole list on every guard's connection, so it has at most 4,096 names.
A command [asks the other guards](bugs/commands-trust-revoked-guard.md) whether one is revoked; a starting node learns it from the first other guard. An unconnected certificate from a clock that is ahead of the revoking machine's escapes for that difference.
