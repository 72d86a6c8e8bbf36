# A hung Ollama stayed live for 5 minutes

- **Found by** an independent tester (a model) of model servers.
- **Symptom.** After a reload under load, a hung runner was withdrawn after 307 s.
- **Cause.** A moving `expires_at` counted as a load, but it moves until the model is first idle.
- **Fix.** It counts only until the model gives output. The same hang is now found after 6.2 s.
- **Test.** `TestMovingExpiryAfterOutputIsNoLoad`.
- **Cost.** None.
