# A key's form does not prove that it is a ULID

- **Found by:** a review (by a model) of the journal and the docs.
- **Symptom:** About 1 in 800 random keys of 26 base-32 characters is refused as `request_id_expired`. A ULID that is hexadecimal, in mixed case or
  dated outside 2016 to 2059 is never refused.
- **Cause:** The same 26 bytes can be a random key, which must be admitted, or an old ULID, which must be refused.
- **Limit:** No rule on the bytes fixes both: each key that it adds to the ULIDs is a random key that it refuses. The refusal now says to add a prefix.
- **Fix:** A ULID in mixed case expires too, which refuses about 1 in 70,000 random base-62 keys, by calculation. A hexadecimal key, or one dated outside 2016 to 2059, is no ULID of a correct clock today, and stays opaque.
  A tenant can declare all its keys opaque.
- **Trap:** The time is also an index: lookups skip the archive's runs, and routes the former shards, whose times are all earlier. A key that was stored without its time must never be looked up with it.
  So mixed-case ULIDs are looked up without one, and `opaque_idempotency_keys` cannot be unset.
- **Cost:** An opaque key's lookup probes every run's filter, as a UUIDv4's does, and its decision takes 2 more bytes.
- **Test:** `TestKeyInTheFormOfAULIDCarriesATimeUnlessItIsOpaque`, `TestOpaqueKeysRunOnceWhateverTimeTheySeemToCarry`.
