# A key's form does not prove that it is a ULID

- **Found by:** a review (by a model) of the journal and the docs.
- **Symptom:** About 1 in 800 random keys of 26 base-32 characters is refused as `request_id_expired`. A ULID that is hexadecimal, in mixed case or
  dated outside 2016 to 2059 is never refused.
- **Cause:** The same 26 bytes can be a random key, which must be admitted, or an old ULID, which must be refused.
- **Limit:** No rule on the bytes fixes both: each key that it adds to the ULIDs is a random key that it refuses. The refusal now says to add a prefix.
- **Fix:** A tenant can declare all its keys opaque. A key that is hexadecimal, in mixed case or dated outside 2016 to 2059 comes from no ULID generator with a correct clock, and stays opaque.
- **Tried:** Expiring mixed-case ULIDs too. It refused 369 of 30 million random base-62 keys, and needed a second rule for old log entries, to serve keys that no generator writes. Reverted.
- **Another default:** Opaque keys by default would end the refusals, and let every ULID run twice after the retention, which P5 forbids. The refusal is explicit, unbilled, and names its remedy.
  Three quarters of these keys are dated in the future. Admitting only those would let each run again once its date has come, and a replica could no longer parse a key without knowing the time. Neither was built.
- **Trap:** The time is also an index: lookups skip the archive's runs, and routes the former shards, whose times are all earlier. A key that was stored without its time must never be looked up with it.
  So `opaque_idempotency_keys` cannot be unset.
- **Cost:** An opaque key's lookup probes every run's filter, as a UUIDv4's does, and its decision takes 2 more bytes.
- **Test:** `TestKeyInTheFormOfAULIDCarriesATimeUnlessItIsOpaque`, `TestOpaqueKeysRunOnceWhateverTimeTheySeemToCarry`. `TestRandomKeyIsNotTakenForAULIDByDefault` is expected to fail.
