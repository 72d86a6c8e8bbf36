# A list of 100,000 prompts withdrew a llama.cpp worker

- **Found by** an independent tester (a model) of model servers.
- **Symptom.** 47 to 57 of 80 in-floor requests were late or failed.
- **Cause.** Sequences had no limit, and the server stalls when so many are cancelled.
- **Fix.** Over 4,096 sequences get a 400.
- **Test.** `TestSequencesAreCountedUpToTheLimit`.
- **Cost.** Clients must split longer lists.
