# Prompts of token IDs took a worker to 4 GB

- **Found by** an independent tester (a model) of large inputs and slow links.
- **Symptom.** Sixteen best-effort bodies of 8 MiB made another tenant late, and caused a false shortfall.
- **Cause.** The estimate built 80 bytes for each element. The list of a request's members had no bound either.
- **Fix.** Elements are counted without allocation, and only forwarded fields are kept.
- **Test.** `TestTokenIDsAreCountedWithoutMemory`, `TestMembersOfARequestTakeNoMemory`.
- **Cost.** None.
