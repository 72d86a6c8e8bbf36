# A session was synchronized while its resent attempts waited

- **Found by:** a review (by a model) of the journal and the docs.
- **Symptom:** Only in the gateway's test harness. The leader ends the holds that a synchronized session lacks, which could cancel a shared ticket
  under a waiting client.
- **Cause:** `Synchronized` ignored attempts that waited for credit.
- **Fix:** It waits until each resent attempt is sent.
- **Test:** `TestSessionIsNotSynchronizedWhileAResentAttemptWaitsForCredit`.
- **Cost:** After an election, a congested gateway's ended holds last longer.
