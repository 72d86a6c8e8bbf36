# A response without a choice was billed

- **Found by** an independent tester (a model) of clients and model servers.
- **Symptom.** A mock's `{"choices": []}`, unary or streamed, completed and was billed 500 estimated prompt tokens. No real server was seen to send it.
- **Cause.** The check for a `finish_reason` covered only the choices that had appeared.
- **Fix.** A generation without a choice is an unbilled `worker_error`. Several mocks of the tests answered so, and now send a choice.
- **Test.** `TestResponseWithoutAChoiceIsNotBilled`.
- **Cost.** None.
