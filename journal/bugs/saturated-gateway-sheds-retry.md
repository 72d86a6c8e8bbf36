# A saturated gateway answers the retry of an admitted key with 429

- **Found by:** a review (by a model) of the journal and the docs.
- **Symptom:** Once a tenant fills its 4,096 lookups or its best-effort memory on a gateway. The ticket is unchanged, and a later retry reaches it.
- **Cause:** Only the leader knows whether a key is admitted, and the gateway's queue for asking it is bounded.
- **Limit:** Above the rate at which the leader answers, a bounded gateway must answer some keys unasked. `../last-wrong-answers.md` has the earlier
  attempts: a separate quota for duplicates answered 39 of 40 retries, and fingerprints of keys cannot cover the retention.
- **Measured** on real processes, with 500 retries in a keyed flood of 5,000 requests/s. With a round trip of 40 or 100 ms to the guards, all got their responses.
  At 200 ms, in two runs, 109 and 118 got 429, and 5 and 8 got 503.
- **Tried**, one run each at 200 ms, and not kept.
  - Answering an unasked key with `guard_unavailable`, which says nothing about it. 118 retries still lacked their responses, 11,672 requests instead of 666 reported
    an outage of healthy guards, and 0.3.0 documents the 429.
  - Sending the duplicates that lookups find before other best-effort attempts. 108 still got 429, and 2 got 503.
- **Fix:** The answer says that it is unchecked, with `Floorguard-Ticket-Unknown` and its own message. A new error code would have broken clients that match on `overloaded`, and the log's counts by code. It costs nothing for an admitted request.
- **Test:** `TestSaturatedGatewayMarksTheKeysThatItShedsWithoutALookup`. `TestSaturatedGatewayDoesNotShedTheRetryOfAnAdmittedKey` is expected to fail.
- **Checked again:** Every refusal passes `writeError`, including those from the head and for memory, so none lacks the header. What remains is the status alone. A 503 with the code `overloaded` was not built: clients retry both,
  and a keyed flood would then count as server errors at every proxy.
- **Why no gateway can always answer:** Let a tenant send keys at a rate above that at which the leader answers, for longer than `--decision-timeout`. Some must be answered unasked.
  Take a second run that differs only in that one of those keys was admitted long before, through another gateway. This gateway's input is the same, unless it is told of every admitted key,
  which is 15 billion a day at the peak. So it gives the retry the answer of the new key, and can only say that the ticket is unknown. Asking in another order changes which key that is.
