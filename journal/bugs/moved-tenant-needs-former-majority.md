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
- **Open.** The loss of every replica that has applied the move. Only a copy of the IDs on another shard would cover that (`../tenant-moves.md`). It was not built.
- **Test.** `TestOneReplicaOfAFormerShardRedirectsOnlyUnknownKeys`, `TestMoves`. `TestMovedTenantOutlivesItsFormerShard` passed in 8 of 8 runs. It now kills all three replicas, and is expected to fail.
