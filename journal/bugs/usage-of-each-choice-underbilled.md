# Three choices were billed as one

- **Found by** an independent tester (a model) of model servers, on a mock.
- **Symptom.** 30 delivered tokens were billed as 10.
- **Cause.** Each usage event replaced the previous one, although each covered one choice.
- **Fix.** If the last count is below the output's lower bound, the counts are added, up to that bound, and marked as estimated.
- **Test.** `TestUsageEventOfEachChoiceIsBilled`.
- **Cost.** None.
