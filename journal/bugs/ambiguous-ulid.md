# A key's form does not prove that it is a ULID

- **Found by:** a review (by a model) of the journal and the docs.
- **Symptom:** About 1 in 800 random keys of 26 base-32 characters is refused as `request_id_expired`. A ULID that is hexadecimal, in mixed case or
  dated outside 2016 to 2059 is never refused.
- **Cause:** The same 26 bytes can be a random key, which must be admitted, or an old ULID, which must be refused.
- **Limit:** No rule on the bytes fixes both: each key that it adds to the ULIDs is a random key that it refuses. The refusal now says to add a prefix.
- **Fix:** A tenant can declare all its keys opaque. A key that is hexadecimal, in mixed case or dated outside 2016 to 2059 comes from no ULID generator with a correct clock, and stays opaque.
- **Tried:** Expiring mixed-case ULIDs too. It refused 369 of 30 million random base-62 keys, and needed a second rule for old log entries, to serve keys that no generator writes. Reverted.
- **Built and not kept:** Two other defaults, measured on processes by `experiments/ambiguous-keys.py`, one run each, with a retention of 40 s. Its 2,000 random keys start with `01` or `02`, and so stand for 1,024,000.

  | Default | Random keys refused | 20 ULIDs, retried after the retention | 20 keys dated a year and 3 s ahead, retried after 20 s |
  |---|---|---|---|
  | Shipped | 1,268: 1 in 808 | Refused | Refused both times |
  | No key is a ULID (`experiments/opaque-ulids.patch`) | 0 | **All ran again**, against P5 | Replayed |
  | A key dated over a year ahead is opaque (`experiments/opaque-future-keys.patch`) | 322: 1 in 3,180 | Refused | **All completed, and then got `request_id_expired`**, against P4 |

  The second stores a key without a time, and looks it up with one once the date is nearer. Few random keys are that close to the bound, but with a retention of over a year such a key would later run twice within it (from the code).
  It also leaves a quarter of the refusals, and a tenant with such keys needs the same remedy. The shipped refusal is explicit and unbilled, so it stays.
- **Trap:** The time is also an index: lookups skip the archive's runs, and routes the former shards, whose times are all earlier. A key that was stored without its time must never be looked up with it.
  So `opaque_idempotency_keys` cannot be unset.
- **Cost:** An opaque key's lookup probes every run's filter, as a UUIDv4's does, and its decision takes 2 more bytes.
- **Test:** `TestKeyInTheFormOfAULIDCarriesATimeUnlessItIsOpaque`, `TestOpaqueKeysRunOnceWhateverTimeTheySeemToCarry`. `TestRandomKeyIsNotTakenForAULIDByDefault` is expected to fail.
