# A server's 503 let one key run three times

- **Found by** an independent tester (a model) of model servers.
- **Symptom.** A mock that aborts a running request with 503, as SGLang's source does, ran one key three times on two workers. The docs also disagreed on whether a 429 frees the ID.
- **Cause.** Any 429 or 503 counted as proof that the request never started.
- **Fix.** Only a request of which no byte was sent frees its ID. The status and `Retry-After` still pass through. SGLang ran only as a mock.
- **Test.** `TestOverloadStatusDoesNotFreeTheRequestID`, `TestUnsentRequestFreesTheRequestID`, `TestServerErrorsReachTheTenant`.
- **Cost.** After a server's 429 or 503, a client needs a new key, and SDKs do not retry.
