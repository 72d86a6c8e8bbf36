# A worker never became ready if SGLang refused `priority`

- **Found by** an independent tester (a model) of model servers, from reading.
- **Symptom.** With `--abort-on-priority-when-disabled`, SGLang's source answers the field with 503. It ran only as a mock.
- **Cause.** Only 400 and 422 counted as the refusal of a field.
- **Fix.** That 503 does too.
- **Test.** `TestServerThatRefusesPriorityWithA503IsLearned`.
- **Cost.** None.
