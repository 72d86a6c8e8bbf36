# A contract's replays kept its new requests from the floor

- **Found by:** a review (by a model) of `../overload-at-the-leader.md`.
- **Symptom:** Behind 3,000 replays a second, each of another key, none of 30 in-floor requests was admitted, with the least credit and a round trip of 120 ms (the state machine in virtual time).
- **Cause:** Both waited in one gate, which only knew the keys that it had itself held.
- **Fix, in part:** Requests without a key, or with a UUIDv7 or ULID of this window or the previous one, use their own gate of the same kind. All 30 are then admitted, behind opaque keys or old UUIDv7s.
- **Cost:** A contract that sends both kinds can have two bursts undecided in its first window, as it can through two gateways.
- **Test:** `TestReplaysCostNoFloorOfRequestsThatAreEvidentlyNew`. `TestHeldRequestThatExpiresAboveTheFloorIsShedOnlyWithoutAKey` now fills the gate with requests of the kind that it tests.
- **Open:** With opaque keys on both sides, a gateway has the same input whichever of them are new. Only a lookup tells, and the shard has room for a part of them, so any order finds only that part of the new ones.
  `TestReplaysBeyondTheCreditCostNoFloor` is expected to fail. Its replays had no keys, which no client can send, and now have opaque ones.
