# A contract is healthy between its misses

- **Found by** a review (by a model) of the journal.
- **Symptom.** `status` shows no problem for a contract whose requests are all late, but over 10 s apart.
- **Cause.** Health covers the last 10 s, and a period without requests has no miss.
- **Fix.** None. Keeping the verdict until a later request is on time would leave an idle contract degraded, and fail `status --check`, after the fault has ended.
- **Test.** `TestContractThatMissesEveryDeadlineIsNeverHealthy`, which is expected to fail.
