# A saturated gateway answers the retry of an admitted key with 429

- **Found by:** a review (by a model) of the journal and the docs.
- **Symptom:** Once a tenant fills its 4,096 lookups or its best-effort memory on a gateway. The ticket is unchanged, and a later retry reaches it.
- **Cause:** Only the leader knows whether a key is admitted, and the gateway's queue for asking it is bounded.
- **Open:** Above the rate at which the leader answers, a bounded gateway must answer some keys unasked. `last-wrong-answers.md` has the earlier
  attempts: a separate quota for duplicates answered 39 of 40 retries, and fingerprints of keys cannot cover the retention. No further one was built.
- **Test:** `TestRetryOfAnAdmittedKeyIsNotShedByASaturatedGateway`, expected to fail.
