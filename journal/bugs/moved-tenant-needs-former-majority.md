# A moved tenant's new keys needed a majority of its former shard

- **Found by** a review (by a model) of the journal.
- **Symptom.** After a move, two of the former shard's three guards were killed. Every new opaque key got 503, and would have for `request_id_retention`.
- **Cause.** Only the former shard knows whether it has a key, and only its leader answered.
- **Fix.** A sealed shard's request IDs and window counts cannot grow, so that answer needs no majority. While the leader is silent, the gateway asks every replica.
  One that has applied the seal redirects the attempts and lookups whose keys are in neither its ledger nor its archive. It answers nothing else, so a key that the shard has still waits for the majority.
  A replica with an old state is the deposed leader of `models/move.pml`.
- **Checked.** 3,000 simulated runs with 26,204 moves, 96,703 faults and 94,877 such redirects broke no promise. With the archive lookup removed, the simulation found double runs.
  On real processes with `--request-ids-in-memory 8`, 20 of 20 new keys completed (before: none), also after a restart of the last replica. All 60 earlier keys got 503, and later their own tickets.
- **Cost.** Two frame types. Such a request waits for the gateway's next tick, up to 25 ms, and each replica looks its key up.
- **Open.** The loss of every replica that has applied the move. Only a copy of the IDs on another shard would cover that (`../tenant-moves.md`). It was built only as the prototype below.
- **Test.** `TestOneReplicaOfAFormerShardRedirectsOnlyUnknownKeys`, `TestMoves`. `TestMovedTenantOutlivesItsFormerShard` passed in 8 of 8 runs. It now kills all three replicas, and is expected to fail.

## A copy of the request IDs: a prototype, not shipped

`experiments/copied-request-ids.patch` has about 110 lines. The source's seal carries a sorted digest of 8 bytes for each of the tenant's request IDs, and the catalog takes it to the gateways and into the shards' logs.
A key that the copy lacks skips that owner; any other still goes there, so a collision is safe. The source also has the counts of its last windows, so the move's answer waits for their end.

| `TestMovedTenantOutlivesItsFormerShard`, unchanged, on three cores | Runs that pass |
|---|---|
| The wait alone | 0 of 2 (503) |
| The copy alone | 0 of 2 (503) |
| **Both** | 5 of 5 |

So a copy does fix that test, whose tenant has one request ID. The cost, with random digests added to the copy, in one run each:

| Request IDs | Result |
|---|---|
| Few | A move answers after 2.0 s instead of about 0.2 s. An earlier key still gets its ticket. Another tenant's longest answer took 34 to 124 ms in three moves |
| 100,000 (0.8 MB) and 500,000 (4 MB) | The move takes 2.0 and 2.1 s, and that answer 84 and 127 ms. **The next move is refused**, because a command's change may have 614,400 bytes |
| 1,100,000 (8.8 MB) | **The move did not end** before its client's timeout, and so blocks all others. A log entry has at most 8 MiB |

That is how far it got. What it lacks:

- **Size.** It holds 76,800 IDs, which is a day of 0.9 requests/s. A day of 20,000 requests/s has 14 GB of digests (computed). Those need a transfer in the background to each of the target's replicas, and a place in snapshots and backups. None of that was built.
- **The archive.** It reads only the IDs in memory, so it copies nothing once the shard has closed about 250,000 tickets of any tenant.
- **The first 2 s.** The wait only moves the answer: a source that is lost in them still fails the tenant's requests, until they end. With a token floor or `max_concurrency` that time is 10 minutes, and no copy of IDs shortens it.
- **Retries** of earlier keys, and `/v1/usage`, still need the former shard.
- **Checks.** Its formats have no cluster version, and a restore's merge keeps the copy of an older seal or none, which was not examined. `TestMoves` passes. `TestTokenBalancesThroughFailoversAndMoves` fails in one seed of 300, 68,
  where the catalog counts a silent worker for 2.026 s. That check concerns no move, and the test passes without the patch. It is [a bug of the leases](lease-outlasts-its-limit-in-an-election.md).
