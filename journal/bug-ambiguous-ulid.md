# A key's form does not prove that it is a ULID

- **Found by:** a review (by a model) of the journal and the docs.
- **Symptom:** About 1 in 800 random keys of 26 base-32 characters is refused as `request_id_expired`. A ULID that is hexadecimal, in mixed case or
  dated outside 2016 to 2059 is never refused.
- **Cause:** The same 26 bytes can be a random key, which must be admitted, or an old ULID, which must be refused.
- **Open:** No rule on the bytes fixes both: each key that it adds to the ULIDs is a random key that it refuses. The refusal now says to add a prefix.
- **Test:** `TestOnlyAGeneratedULIDCarriesATime`, expected to fail.
